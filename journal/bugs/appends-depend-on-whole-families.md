# Appends through a gateway depend on columns that they do not name

Id: GT7. Status: open.

Found by: an independent test of the gateway at `4aec7cd4`.

## How it showed

A row's family had five values of 9 MB. 2,001 appends of 200 bytes to new columns of it ended as `INVALID_ARGUMENT`, "the cells that the condition selects are too large". 2,000 were applied.

In one run, an append of a byte to each of two values of 9 MB was also refused, as a change of 18 MB.

## Cause

Results of over 256 KB go through `RowTransactions`, which reads the values and writes them back whole, if what it read is unchanged. Past 2,000 columns, `Pushdown.of` reads their whole families. By reading, a write to any other column of those then also makes it begin again.

## A cure, not yet tried

Name all the columns. Their names came in the request, which bounds them.

Test: `ManyRulesTest` looks at what 2,001 appends depend on.
