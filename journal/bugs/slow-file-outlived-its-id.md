# A file that took over an hour to write could never be stored

Id: RD1. Status: fixed in part.

Found by: an independent test of backups at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

A restore with a low `--rate` and large files would fail after an hour, and fail again at each try.

## Cause

A segment's id expires after twelve eras of five minutes, and its copies are then deleted. That is what makes it safe to delete unlisted copies. A file is one segment, and the rule assumed that none takes so long. Paced restores came later.

## Fix

After eight eras the writer reads back what it has written, and writes it again at full speed under a new id. Frames' checksums include the id, so copies cannot be renamed.

We rejected a renewal of the id in the catalog, which needs a new command and format. Our first draft always rewrote. A file that was slow because of storage itself would then never have ended, so one that has waited ten minutes for storage goes on as before.

## What is left

Such a file still has only the hour. `SlowFileTest.soMayOneThatHasWaitedForSlowStorage` shows that with a link of 6 s, as an expected failure.

## Tests

`SlowFileTest` writes for 75 virtual minutes, and failed without the fix. No real restore was run for that long.

## Cost

Such a file is written once more for each 40 minutes that it takes, and needs twice its room meanwhile.
