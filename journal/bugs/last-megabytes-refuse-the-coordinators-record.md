# The last 8 MB of full disks refuse a large record of the coordinator

Ids: FS4. Status: open.

Found by: an independent test of full disks at `4aec7cd4`.

## How it showed

Small flushes of a table of 3,000 shards took disks of 600 MB to their last 8 MB. `table truncate --purge` then never ended. A new generation began about every 6 s and could not write its log, and no new client could read the table. Of two later runs on quieter cores one held, and one did not get the disks that full.

## Cause

Those 8 MB are meant for the procedure log, but `DiskReserve.admitLog` knows it only by size, and refuses an append of over 64 KB. `TableRenewal.finish` puts all split keys into one record. That is past the commit, so each successor writes it again. That this record is the refused one is inferred from its size.

## A cure, not yet tried

Admit the procedure log by what it is, and keep small flushes from taking the ballast when they cannot all fit.

Test: none yet.
