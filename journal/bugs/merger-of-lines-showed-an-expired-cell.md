# A merger of the time's lines could show an expired cell again

Id: N17. Status: fixed.

Found by: a review of [the running time](running-time-went-wrong.md), by reading. It was never seen.

**Cause.** The 33rd step of the time merges two of its lines, which makes the cells of one younger. A server that did not hear of that for over a minute could hide such a cell, and show it once it had heard.

**Fix.** None of its own, and so no cost. Since [horizons](../decisions/horizons.md), a read logs what it has found expired.

**Test.** `ManyStepsTest` was written as an expected failure, and passed. It makes 33 steps, and keeps the last from the servers for minutes. The cell that was read stays hidden, while an older one that nobody read is shown, which proves that the merger took place.

The id also stood for [old marks at a cold start](second-pause-left-the-marks-unread.md). That has ended too by reading, and has no test of its own.
