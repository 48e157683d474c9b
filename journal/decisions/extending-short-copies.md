# A seal extends a short copy, and does not copy the segment

## The problem

On one machine a log is fenced some 30 ms after the verdict. On [separate machines](../runs/separate-machines-at-version-8.md) the last of two logs took 26, 90, 280, 400, 520 and 550 ms in six losses.
We first suspected cold connections and the catalog. A trace of the sealer showed that the copies answered within 15 ms, but with different lengths:

    one log:   1,393,142   1,385,432
    the other: 4,096,985   4,096,985   4,121,534

The longest copy decides, and its bytes must be in two racks before the seal is recorded. So the whole segment, of up to 16 MB, went to a further node, for the sake of its last few kilobytes. That took 70 and 300 ms in those two cases.
The fence then arrived while the preparation was still copying, and began a second copy.

No local drill had shown this. A stopped process has nearly always sent its last append to all of its copies or to none. A real cut reaches its peers at different moments, and with forty logs some are certain to be caught.

## The options

| option | verdict |
|---|---|
| Seal at the length that two witnesses have | Not built. It needs no copying, and is safe within the fault model. But a machine that is restored with its memory passes for a witness, and today the longest copy covers that |
| Record the seal, and let repair make the second copy | Not built. One lost disk would then take entries that heirs may have served |
| Have the short copy's node build a new file from its own prefix | Not built. It spares the network, but still writes and syncs the whole segment |
| **Append the missing frames to the short copy, in place** | Chosen |

A node does so only if it created the copy, its token is destroyed, and the append stream has closed the file. Otherwise that stream could still pad or cut the file. It verifies its prefix first, and writes only after it.
A crash in the middle leaves what a crashed append leaves. In every other case it downloads the whole segment as before, and so does an older build, so no cluster version is needed.

A copy can also be short because its disk hangs. So the short copies get a head start of only 100 ms, after which a further node is asked (`CopySpreader`).

## What it gained

In the next four losses on the same machines the last log was fenced 63, 29, 26 and 21 ms after the verdict. We did not trace how many of those had unequal copies, and that build had other changes too.
The blackouts were no shorter, at 0.86 to 1.94 s, since their slowest heir decided them. At 600 servers the fences still took 0.4 to 0.5 s, which we have not traced.

`PreparedFenceTest.copiesThatLackTheLastFrameAreExtendedAndNoneIsMadeAnew` fails without the change. An independent reader looked for a loss in it, and found none.

## The first fetch

At 60 servers on separate machines, one of a rack's four logs took 165 and 163 ms to prepare in two losses, where the others took 45 to 66. Its heirs were the last to open in the first, and among forty logs there is always such a one.
We take it that its copies were unequal. The sealer did not say, and now logs each such seal.

We wrote logs of 12 MB to six real file nodes, let the last append reach one copy, and sealed them. That took 34 to 228 ms longer than the seal itself, on five busy cores.
In a profile about as much went to verifying the short copy's prefix as to the first call to the long copy's node, and a quarter of that to syncs. Each file node also linked about 20 classes, since the start-up cache's training had never fetched anything.

| option | verdict |
|---|---|
| Train the cache on such a seal (`SealTraining`) | Chosen. The median of ten seals was 36 and 60 ms without it, and 18 and 32 with it, in turn. A process's first took 72 and 133, against 43 and 130, so that is within the noise |
| [Let the fence finish on the preparation's seal](takeover-in-a-blackout.md#one-seal) | Chosen. In those two losses the fence's own seal ended 24 and 42 ms after it |
| Trust a witness's prefix without reading it | Not built. It would save some 15 ms, and a copy that is known to be bad is better replaced |
| Have the sealer bring the missing frames along | Not built. It spares a new connection between two file nodes, and needs a field in two messages |
