# A copy with a bad sector gave a sealer no answer

Id: RD25. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead. A test then showed it.

**How it showed.** After a restart, copies of a log that failed every read counted as silent, though their nodes were well. A single sound copy is believed only once all others have answered, so the log was neither sealed nor listed as lost.

**Cause.** A survey knew damage only as a wrong checksum, and let an error of the disk fail the call.

**Fix.** A copy whose read the disk refuses is reported as damaged and empty, as the scrubber already judged it. A failure to open or sync it still gives no answer, since that may say nothing about the copy. Nothing is remembered, so a copy that can be read again counts again.
To read bad sectors as zeros was rejected: a passing error on two nodes would look like a shorter log.

**Tests.** `FenceFaultsTest.copiesThatCannotBeReadCountAsDamaged` failed without the fix.

**Cost.** Such a copy counts as the one bad disk that a seal allows for, even if its error would have passed.
