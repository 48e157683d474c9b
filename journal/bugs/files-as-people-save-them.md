# Files as people save them were misread

Ids: U4, U7. Status: fixed.

Found by: trying what users of like systems have met.

## How it showed

With a byte order mark, `import` stored its first row under a wrong key and exited with 0, and `--splits` split at a wrong key.
A line of `revoked.txt` with a mark, a comment, `CN=` or a role revoked nobody, and `--check` passed. Four places each read text in their own way.

## The fix

`TextLines` reads them all, and certificates too. It cuts bytes into lines and decodes each with the JDK's strict decoder.

| choice | why not the other |
|---|---|
| Only UTF-8 | Guessing an encoding can store wrong keys in silence. UTF-16 with no mark is often valid UTF-8, so a NUL is refused too |
| Lines are cut before decoding | A `BufferedReader` decodes 8 KB ahead, so it blames the wrong line. It also has no limit on a line, and hides a missing last newline |
| A mark is dropped only at the start of the file | Later it may come from joined files, or be a real key in an old export. So it is refused there, and exports now escape it |
| `--splits` drops spaces around a key, and `import` does not | An export prints spaces as they are, and must come back the same |

## The list of the revoked

To refuse a whole list for one bad line would leave a stolen key in use on running nodes. To skip the line would pass over a security setting.
So a process refuses to *start* with such a line, and a running one applies the other lines, lets nobody back in, and logs the line. The price is that a node that crashes stays down until the line is mended.
Subjects and `name (role)` are understood, since people paste them from our own output. A well-formed name that is simply misspelt cannot be noticed, because nodes have no list of holders.

## One more of the kind

The Java client turned half of a surrogate pair, as `substring` leaves, into `?`, so different keys became one row. It now refuses such a string.

Tests: `TypedCredentialsTest`, `Utf8TextTest`, three cases of `StoreCommandsTest` and one of `NodeOptionsTest`.
