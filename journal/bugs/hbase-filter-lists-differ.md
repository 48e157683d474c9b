# Some of HBase's lists of filters get other answers than in HBase

Id: BH4. Status: open.

Found by: an independent test of the gateway at `28b0d752`, against HBase 2.6.4.

## What a user saw

Fifteen of 273 requests differed, with no error. Each filter agreed when it was alone.

| list | the gateway's answer |
|---|---|
| `FirstKeyOnlyFilter` or a filter on older versions | lacks those versions, or the rest of their row |
| A filter on names, or `KeyOnlyFilter` | has some values |
| `SingleColumnValueFilter` with a filter on cells | has another set of rows or cells, where HBase's own answer is surprising |

## Cause

Inferred from the answers. The gateway counts versions last only if no link of the list needs them counted first. Of two copies of a cell it keeps the first, and not the stripped one.

## Fix

Not yet attempted.

## Tests

`ForeignClientsTest.keysOnlyStripsValuesAlsoAmongAlternatives` is expected to fail.

## Cost

None so far.
