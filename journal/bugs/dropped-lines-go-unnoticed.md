# An import does not notice lines that another program has dropped

Id: N20. Status: open.

Found by: the fix for [a failed scan](failed-scan-looked-whole.md), which left it.

**How it shows.** `scan --tsv | head | import` succeeds, and the copy lacks rows.

**Cause.** The first lines of an export are, byte for byte, a valid input that somebody could have written.

**Why it is open.** No reader can tell the two apart. It takes a first line that promises a last one, which would break every program that reads three fields from each line. A backup has such checks.

**Test.** `StoreCommandsTest.norDoesAScanWhoseLastLinesAnotherProgramHasDropped`, an expected failure.
