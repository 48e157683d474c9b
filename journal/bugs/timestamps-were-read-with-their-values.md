# A change read whole values for their timestamps

Id: RD17. Status: fixed.

Found by: an independent test of data at `67bf8071`, as a lead. A test then showed it.

**How it showed.** On a heap of 256 MB, a change with `readTimestamp` of two values of 10 MB was refused as `INVALID`. So was `onlyIfUnchanged` with `putNewest` on one.

**Cause.** One read served conditions, increments and those two mutations, and copied every value.

**Fix.** Values are copied only for a condition or an increment. The search for a row's highest timestamp had the same mistake. A condition whose own cells can never fit is still refused, as a get of them is.

**Tests.** `CostlyReadTest.aChangeNeedsNoMemoryForValues…` failed without the fix.

**Cost.** A change that has both kinds of column reads its row twice.
