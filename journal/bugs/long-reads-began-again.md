# Long reads within one row began again with each try

Id: DA4, DA9. Status: fixed.

Found by: an independent test of data shapes at `67bf8071`.

**How it showed.** A column of eleven million versions could not be read in 70 s, though as many columns came in 11 s (DA4). A scan whose pattern matched one value of a wide row timed out, even in pieces (DA9).

**Cause.** A position in a row could only name a cell that had been returned. So each piece of a column passed all newer versions again, to count them towards the limits, and the stretch between two matches had to be passed in one request.

**Fix.** A position now carries those counts, under the seal, and may lie anywhere between two columns or two timestamps.

- The next piece seeks past the counted versions, but only in the very sources that the first piece read. In any others, a newer version at the column's top is what shows that the row has changed, so the column is passed as before.
- A scan in pieces reads each at a new instant, where old counts could show a version that a limit hides. So from 50,000 versions into a column it stays at one instant, and lets go of that if the server has.
- A row is cut after four pages' worth of work, even with no cell, for a client that sends `accepts_empty_pieces`. Passing versions again does not count, or a piece might get no further. Each empty piece renews a scan's timeout, but not a get's.

**Tests.** `LongReadsTest`. Without the fix, 300,000 versions took 1,817,726 examined cells, and one request passed the whole filtered row.

**Cost.** Four fields, sent from cluster version 9. A row that is slow to filter is now a cut row, which is begun again if its shard moves meanwhile. A reader that pauses for over 10 s within a column loses the kept sources, and reads the rest at the old cost.
