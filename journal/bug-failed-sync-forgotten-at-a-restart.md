# A failed sync was forgotten at a restart

Id: K35. Status: fixed.

When a sync fails, Linux keeps the pages, serves them to readers, and never writes them again. A file node knew that, and wrote such a copy again before it vouched for it. But it remembered the failure only in memory.
If the process restarted and the machine did not, a fence or a repair could count on bytes that were not on the disk. This was known from reading.

A failing disk is no place to keep the record. So a node now writes *every* copy that it did not make itself over itself, once, before it vouches for it to a fence or a fetch.
`FileNodeTest.bytesWhoseSyncFailedAreWrittenAgainBeforeAnyoneCountsOnThem` has a second case with a restart, which failed without the fix.

The cost is one more write and sync of each such copy: up to 16 MB for each open segment after a restart, and a whole file when repair finds that a node already has it. We did not measure it.
If there is no room even to overwrite, the copy is trusted as before, so that full disks do not stop a fence.

The catalog's library, Ratis, still only logs a sync that fails as it closes a file. That member then has an old disk, which the catalog bears as its one bad disk. We did not change or test this.
