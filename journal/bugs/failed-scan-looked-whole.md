# What a failed scan had printed was imported as a whole table

Id: OP7, BG4 (N20). Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`.

**How it showed.** A server stood still during `scan --tsv | import --bulk`. The import committed 500 of 1,000 rows, and the pipeline exited with 0.

**Cause.** `import` knows a cut by a last line with no newline, but a failing scan flushed whole lines. A failed `scan --json` closed its array, and a failed export left its finished parts.

**Fix.** Each newline is written with the next line, and only a success writes the last, so even a scan that is killed leaves an open line. A scan that fails also prints an unfinished line, in case it had no row yet.
The array stays open, and an export's parts stay in `_temporary` until all are whole.

**Option.** A first and a last line with a count would also notice lines that another program drops, but would break every program that reads the three fields of today.

**A killed scan** still looked like an empty table until it had filled its buffer of 64 KiB, so the first cell is now flushed. And a full pipe could cut a large write just after a newline.
Output is now written in pieces of at most 4 KiB, which a pipe takes whole or not at all, and none is split after a newline. That takes 16 times as many system calls.

**What that left,** until [exports got a first and a last line](dropped-lines-go-unnoticed.md#the-cure) and `import` refused an empty input. A scan that is killed before its first row has printed nothing, just like that of an empty table. It may not have run at all, so only `import` could help, by refusing empty input. That would break the copying of empty tables.
A file or socket takes no write whole, so a kill amid one can still end it just after a newline.

**Tests.** `StoreCommandsTest.whatAFailedScanHasPrinted…` and `aFailedExportLeavesNoPart…` failed without the fix, as did `ExportProcessTest.aScanThatIsKilledAtAFullPipe…` and `soDoesOneThatIsKilled…`. `whatAScanLeavesThatIsKilledBeforeItsFirstRow…` was an expected failure.

**Cost.** The output of a failed `scan --json` is no JSON value.

**A bug that this caused (BG4).** An independent test at `b54a3736` found that `scan | head -n1` now exited with 1 on a small table, since the first cell was flushed in every format, and `head` left before the rest came. Only `--tsv` needs that flush, and only it has it now. The test is `ExportProcessTest.aSmallScanForPeople…`.
