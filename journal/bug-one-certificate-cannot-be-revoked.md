# One certificate cannot be revoked

Id: K28. Status: open.

K28 had three parts. Open connections outlived their certificates, which is [fixed](bug-expired-certificates-got-in.md).
Without TLS anybody may call the methods that nodes use. That cannot be cured, since there is then nothing to tell callers apart by, and a node listens beyond loopback without TLS only if it is given `--insecure`.

The third part is open. Nodes know only the authority, so every certificate that it has signed is good until it expires. A cure needs a list of revoked certificates, a command that adds to it, and a way to bring it to every node.
That is a new feature, and we did not attempt it in a round for fixes. `MutualTlsTest.aCertificateThatHasBeenReplacedIsShutOutBeforeItExpires` shows it, and is marked as a known bug.

## What a user sees

A stolen or replaced certificate goes on working until it expires. Give people short ones. To be rid of one at once, replace the authority as [operations.md](../docs/operations.md#security) describes.
