# A row that a slow condition had claimed could stay shut

Id: S9, S10. Status: fixed.

Found by: an independent reviewer, who attacked an earlier fix.

An independent reviewer found both by reading the fix for [conditions that spun](condition-spins-or-never-fits.md), which brought them. No release had them.

**Changes that gave up waiting (S9).** Each change that waited for a claimed row was chained to the one before, also after its deadline. When the claim ended, the chain was unwound by recursion.
With thousands of links, which one late batch on that row can make, the stack overflowed inside a future, where nobody saw it. Every later change that needed a claim of that row then timed out, until the shard was opened again.
Now each row has a plain queue, which a change leaves when it gives up (`RowLockTable`).

**Cells that kept expiring (S10).** A claimed row was read again whenever a cell that had been found had since expired. In a series of samples with a limit on age the oldest is always about to.
So a slow condition went round until its deadline or until the row was empty, and held up every write to that row meanwhile.
Now the expired cells are left out under the lock, which gives what a new read would (`ReadSet.Early`). If that leaves fewer columns than the condition's limit, the row is read again with 1 MB of columns, and each further time with twice as much.

**Tests.** In `CostlyReadTest`: `thousandsOfChangesThatGiveUpWaitingForARowLeaveItFree` and `aSlowConditionEndsThoughTheCellsThatItFindsKeepExpiring`. Both were seen to fail without the fixes.

**Cost.** A condition that must read again holds more cells: 1 MB at first, and at most 32 MB.

**The rest of S10.** At first every new read took 1 MB. So a condition still went round until its deadline, or until the row had emptied, if its limit on columns and what expired during one read came to more.
`CostlyReadTest.andAlsoIfThoseCellsAreLarge` was seen to fail so. It now goes round only while what expires during each read takes it past 32 MB, and as no write can add to a claimed row, that soon ends.
A server whose budget cannot hold the longer read refuses the change as too large.
