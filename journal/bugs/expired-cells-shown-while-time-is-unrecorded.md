# Expired cells were shown while nobody could record the time

Id: C90. Status: fixed.

Found by: a tester of the core, in the record of the scenario `pairs` (seed 209010369), while a second cluster starved it of processors.

**How it showed.** One read returned a cell that was at least 36.4 s old, in a family with a limit of 30 s. The coordinator was being replaced at the time.
That run's logs were not kept, and the seed held on cores of its own, so that this bug was its cause is an inference. The bug itself repeats in virtual time.

**Cause.** [An earlier fix](unrecorded-time-brings-cells-back.md) made expiry stand still while neither a coordinator nor the catalog can record the time, so that a cold start brings no cell back.
Servers went on answering, and so showed expired cells for as long as that lasted. The promises allow late expiry only for the time that the whole cluster was off.

**Fix.** A server can neither hide such a cell nor show it, so it refuses. Once expiry has stood still for 4 s, which is 7 s after the last record or mark, requests to tables with a limit on age are refused (`ServerClock.isExpiryOverdue`). Clients try again by themselves.

At first the limit was 2 s. A tester found that disks which take 2.5 s for a sync then kept such tables refused. With 4 s, which is within the 5 s by which the checks let a cell be late, that script's reads waited at most 4.3 s. [Slower disks still do it](slow-disks-stop-tables-with-an-age.md).

**Test.** `RunningTimeTest.whileTheTimeCannotBeRecordedNoExpiredCellIsShownAndOtherTablesAreServed` failed without the fix.

**Cost.** Availability: while no coordinator can write its log *and* the catalog takes no change, tables with a limit on age are neither read nor written. Other tables are served as before. No format or message changed.
