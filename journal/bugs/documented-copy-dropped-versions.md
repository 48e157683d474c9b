# The documented way to copy a table dropped its older versions and its timestamps

Id: O13. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

The manual said to upgrade between formats with `scan --tsv` and `import`, and `scan --help` showed the same. Both exited with 0.
The copy had only the newest version of each cell, stamped with the time of the import. So cells outlived their limit on age, and a later put with a client's timestamp stayed hidden.

## The cause

A plain `scan --tsv` prints the newest version with no timestamp, which is right for looking at data and wrong for copying it. Even `--versions 1` left the timestamp out.

## The fix

The manual and the help give the command that copies everything, and say what is left out without it. Any `--versions` now prints timestamps.
A plain `--tsv` keeps its three fields, since scripts read them.

A tester then found that `table create` refused `versions=2147483647`, which `table list` prints for a family that a gateway made with no limit. It takes that now.

## The test

`StoreCommandsTest.theExportThatTheHelpShowsKeepsEveryVersionAndTimestamp` takes its options from the help.

## What it cost

`--tsv --versions 1` has a fourth field.
