# `import` stored a line that had been cut off

Id: O4. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** The scan in `scan --tsv --versions 3 | import` was interrupted. `import` stored the first 32,753 bytes of a value of 49,638, and exited with 0.
The cut had taken the line's timestamp away, so the fragment was stamped with the present time. It then hid the right value even after a second, complete copy.

**Cause.** `import` took a last line without a newline for a whole one.

**Fix.** Such an input is refused before anything is written. That holds for lines without timestamps too, since their values can be cut just as well.
An input that is cut exactly between two lines still looks whole. Every cell that it stores is true, and the scan's own exit code tells that some are missing.

**Test.** `StoreCommandsTest.anInputThatWasCutOffWithinALineIsRefused` failed without the fix.

**Cost.** A file whose last line has no newline used to be accepted. Now it gets an error that says so.
