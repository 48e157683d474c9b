# What a failed scan had printed was imported as a whole table

Id: OP7 (N20). Status: fixed in part.

Found by: an independent test of the operator's tools at `67bf8071`.

**How it showed.** A server stood still during `scan --tsv | import --bulk`. The import committed 500 of 1,000 rows, and the pipeline exited with 0.

**Cause.** `import` knows a cut by a last line with no newline, but a failing scan flushed whole lines. A failed `scan --json` closed its array, and a failed export left its finished parts.

**Fix.** Each newline is written with the next line, and only a success writes the last, so even a scan that is killed leaves an open line. A scan that fails also prints an unfinished line, in case it had no row yet.
The array stays open, and an export's parts stay in `_temporary` until all are whole.

**Option.** A first and a last line with a count would also notice lines that another program drops, but would break every program that reads the three fields of today.

**What is left.** A scan that is killed before it has printed anything looks like an empty table. One that is killed while it is blocked on a full pipe can, by chance, be cut just after a newline.

**Tests.** `StoreCommandsTest.whatAFailedScanHasPrinted…` and `aFailedExportLeavesNoPart…` failed without the fix.

**Cost.** The output of a failed `scan --json` is no JSON value.
