# Retired file nodes were still chosen and counted

Id: ST7, ST14. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

With one rack away and a slow disk in another, every new segment was put on a retired node that still ran, and was then refused by the catalog (ST7).
A cluster of two racks did not go on in one, because a retired node's old rack name counted as a third (ST14).

## The cause

Clients knew a retired node only as one that takes no writes, like one whose disk is failing. Such nodes are tried as a last resort, and their racks count.

## The fix

Clients know that a node is retired, and leave it out of every choice and of every count of racks, zones and room. So does repair. The check of a further retirement does so from version 9, since all members must apply it alike.

`StalledStorageTest` has a test of each, and both were seen to fail without the fix. It has no known cost.
