# Replacing the authority cut off every running client

Id: X9. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** The tester replaced the authority as the guide says, in the nodes' folders and in a client's. Once the nodes had restarted, the running client got no answer, for good. Its errors said only `UNAVAILABLE`.

**Cause.** A client read its files again only in the last ten minutes of its old certificate, so it kept the old key and the old trust.

**Fix.** A client reads its files before each new connection. Nodes do not, since they watch theirs, and their network threads must not wait for a disk. When a call to a server fails in TLS, the error now says so.

**Test.** `MutualTlsTest.aRunningClientTakesUpANewAuthority` was seen to fail without the fix. The tester's case now passes: of 48,650 writes through the whole replacement, none failed.

**Cost.** Each connection of a client reads a few small files, on a network thread. We did not measure that.
