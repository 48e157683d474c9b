# A fast clock enlarged its own allowance for drift

Id: CO4. Status: fixed.

Found by: `LoneMachineTest.cellsAgeAtTheRateOfAnIdleClient`, which failed once other changes had shifted its timing.

**How it showed.** On a lone machine at 60 times the true rate, a cell with a limit of 30 s was gone after 28 or 29 s, on each of eight seeds.

**Cause.** `ClockGain` lets two clocks drift by a thousandth, and took that of the node's own clock. At that rate it came to 6% of the true time.

**Fix.** It is taken of the slower clock. On all eight seeds the cell then lasted 30 s. That costs nothing.
