# A member of the catalog cannot restart on a full disk

Ids: FS5. Status: open.

Found by: an independent test of full disks at `4aec7cd4`.

## How it showed

The catalog's log had 18 MB, and its three members' disks were filled once. Two followers were restarted in turn. Neither joined again: "cannot copy the catalog: No space left on device". A server's crash then left its shard offline, with every node running.

## Cause

A member that lacks even one entry copies all of another's log beside its own (`Rejoin.catchUpWith`, `FolderCopy.copyLog`). Its ballast has 16 MB, and by reading the log can have 50 MB.

## A cure, not yet tried

Link the closed log files that are equal, as is done for the snapshot, and copy only the rest.

Test: none yet.
