# A row that a slow condition had claimed could stay shut

Id: S9, S10. Status: fixed.

An independent reviewer found both by reading the fix for [conditions that spun](bug-condition-spins-or-never-fits.md), which brought them. No release had them.

**Changes that gave up waiting (S9).** Each change that waited for a claimed row was chained to the one before, also after its deadline. When the claim ended, the chain was unwound by recursion.
With thousands of links, which one late batch on that row can make, the stack overflowed inside a future, where nobody saw it. Every later change that needed a claim of that row then timed out, until the shard was opened again.
Now each row has a plain queue, which a change leaves when it gives up (`RowClaims`).

**Cells that kept expiring (S10).** A claimed row was read again whenever a cell that had been found had since expired. In a series of samples with a limit on age the oldest is always about to.
So a slow condition went round until its deadline or until the row was empty, and held up every write to that row meanwhile.
Now the expired cells are left out under the lock, which gives what a new read would (`Premises.Early`). If that leaves fewer columns than the condition's limit, the row is read again with 1 MB of columns to spare.

**Tests.** In `CostlyReadTest`: `thousandsOfChangesThatGiveUpWaitingForARowLeaveItFree` and `aSlowConditionEndsThoughTheCellsThatItFindsKeepExpiring`. Both were seen to fail without the fixes.

**Cost.** A condition that must read again holds up to 1 MB more of cells.

**Limit.** A condition with a limit on columns still goes round if that limit and what expires during one read come to over 1 MB. It ends at its deadline, and has changed nothing.
