# A new catalog answered the clients of the one that it replaced

Id: N19. Status: fixed.

Found by: [an independent review of the file service](../runs/storage-review.md).

## How it showed

A catalog was started on empty disks at the address of another. A client of the old one asked it for a file, and was told that there was none.

## The cause

Every call names its cluster, which had cut the review's 5 s down. But a new leader served as soon as it had drawn its id, and told its network that id up to 100 ms later.

## The fix

It serves only once its network knows the id. `RepairTest.aCatalogThatTakesThePlaceOfOursBetweenTwoCallsCallsNoFileAbsent` was seen to fail without the fix, though it needs that race. There is no known cost.
