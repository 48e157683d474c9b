# A quota was never seen as a full disk

Id: ST6. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

Writes failed for lack of room while the file system reported plenty. Puts hung and were not refused, reads and drops stopped, and the ballast was never used.

## The cause

Nodes went only by the free space that the file system reports, which knows no quota.

## The fix

A write that finds no room sets the free space to 0, on file nodes and catalog members alike, and the ballast then gives way. From then on `Quota` measures the room by writing a file and deleting it, until four times the ballast fits.
To count bytes that are written and deleted was rejected, since it would miss a quota that is raised. To keep all spare room in the ballast would starve other processes under the same quota.

`StalledStorageTest.disksThatHaveReachedAQuotaCountAsFull` was seen to fail without the fix. `BallastTest` has the way back. No test puts a real catalog member under a quota.

## What it cost

While a quota is nearly reached, a node writes up to 4 MB a second to measure it. A quota gives no warning, so only the ballast is in reserve. The failure is known by the system's English words for it.
