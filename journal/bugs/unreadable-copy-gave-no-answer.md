# A copy with a bad sector gave a sealer no answer

Ids: RD25, BD1, BD2, BD3. Status: open.

Found by: an independent test of storage at `67bf8071`, as a lead. A test then showed it.

**How it showed.** After a restart, copies of a log that failed every read counted as silent, though their nodes were well. A single sound copy is believed only once all others have answered, so the log was neither sealed nor listed as lost.

**Cause.** A survey knew damage only as a wrong checksum, and let an error of the disk fail the call.

**A fix that was undone.** `ae4bc077` reported such a copy as damaged and empty, as the scrubber judges it. An independent test on real processes then showed three things, each in two runs of two.

- With one copy old and a passing error on the other two, the log was sealed three rows short, and the whole copies were deleted with no report (BD1). `67bf8071` waits, and keeps all.
- A passing error on every copy of the coordinators' log halted the coordinator (BD2).
- A log with a bad sector in each copy was listed, but `lost abandon` did not end, since a salvage fails on the same error (BD3).

We undid it, which cures the first two. No release had it. An error that may pass is no evidence about a copy, so it needs a standing of its own, which counts for the list of losses but never for a seal. To read bad sectors as zeros has BD1's flaw too.

To count such an error for the list alone was weighed, and not built. A passing error would then raise the alarm, and the `lost abandon` that the list invites would still not end (BD3).

**Tests.** `FenceFaultsTest.aLoneCopyIsNotBelievedWhile…` failed with that change. `aLogThatNoDiskCanReadIsListedAsLost` is the expected failure.

**Cost.** Such a log waits, as it always did. It takes two bad disks.
