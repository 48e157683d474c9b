# Batches learned of families one at a time, or forgot a change in doubt

Id: CN5, CN6. Status: fixed.

Found by: an independent test of clients at `3267f43f`, which tried to break the fixes of CL2 and CL3 on real processes.

## What a user saw

After a family was added, 2,000 small batches took 21 to 33 s in place of 1 to 4, and with 50,000 some timed out (CN6). A batch whose first answer was lost ended half in a dropped family and half in its namesake (CN5).

## Cause

[The fix of CL3](pin-knew-no-names.md) caused the first, and left the second. A server names the families in one refusal of each call, but a call carries many batches, and each learned only from its own refusal. And a batch was bound to its families by an answer, but not by a change that may have been applied with none.

## Fix

Every refusal of that kind takes the newest families that any of the client's work has heard of. A change that ends in doubt binds its batch as an answer does.

## Tests

Both cases of `FamilyNewsTest` were seen to fail without the fix.

## Cost

If a client has not heard that a family was made again, and its batch's first try is lost, the batch is refused that family. It cannot know that the try came after the drop.
