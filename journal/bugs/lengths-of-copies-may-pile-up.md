# Lengths of copies may pile up in memory

Id: CH2. Status: open.

Found by: `MonthsSimulationTest`, in CI at `6e672533`. It had passed at `5211eb72`, under another schedule.

## How it shows

The heap has at most 2 instances of `HeldCopy` in the second quarter of the run, and 10 to 13 in the last. A second run gave the same figures.

## What is known

The holder has not been found. The only field of that type, `AcknowledgedLengths.settledAt`, is replaced each second, so the census may just be counting messages that are under way. A change to drop that field was begun and given up, since it would have moved the schedule without showing a cause.

The test is marked as a known bug, with the same seed and limits. Any other growth still fails it.
