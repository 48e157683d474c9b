# A gateway takes a third of Bigtable's limit on rules

Id: GT6. Status: open.

Found by: an independent test of the gateway at `4aec7cd4`.

## How it showed

34,000 appends of a byte to different columns ended as `INVALID_ARGUMENT`, "a change has at most 100000 mutations", and 33,000 were applied. 50,001 increments were refused too, and so were 100,000 appends to one column.

## Cause

For its answer, `ReadModifyWrite.append` adds a `readValue` and a `readTimestamp` for each column, and `increment` a `readTimestamp`. Client and server count those as mutations.

## A cure, not yet tried

A flag by which a change returns what it wrote, or a limit that does not count reads.

Test: `ManyRulesTest` has 34,000 appends, and passes with 33,000.
