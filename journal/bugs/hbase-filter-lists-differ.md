# Some of HBase's lists of filters get other answers than in HBase

Id: BH4. Status: gone, since [the gateway now refuses that library](../decisions/no-hbase-adapter.md). What follows tells of the time before.

Found by: an independent test of the gateway at `28b0d752`, against HBase 2.6.4.

## What a user saw

Fifteen of 273 requests differed, with no error. Each filter agreed when it was alone.

| list | the gateway's answer |
|---|---|
| `FirstKeyOnlyFilter` or a filter on older versions | lacks those versions, or the rest of their row |
| A filter on names, or `KeyOnlyFilter` | has some values |
| `SingleColumnValueFilter` with a filter on cells | has another set of rows or cells, where HBase's own answer is surprising |

## Cause and fix

The gateway counted versions first if any part of a list counted a row's cells. But a row's first cell is the same under any limit, and a page of columns brings its own. `MeantRead` now does that only for a count that older versions would change, which only a `BigtableFilter` sends.
And of two copies of a cell the gateway kept the first. It now keeps the stripped one, as HBase does.

## What is left

Compared again, 10 of the 273 differ, and 37 of 502 further requests, nearly all of them random nested lists. Each has a `SingleColumnValueFilter`, and HBase's answer follows from how it walks a row.

| list | HBase | why the gateway does not follow it |
|---|---|---|
| That filter, and then one that leaves its column out | Seeks past versions that the first filter would have matched | It cannot. After a `ColumnRangeFilter` HBase dropped the row, and after the equal `QualifierFilter` it kept it. The library sends both as the same range |
| That filter, or one on cells | Passes cells that neither filter wants, since the first only vetoes a row at its end | A program that was written for Bigtable sends the same bytes, and would get rows that match no alternative. The gateway's answer is the union of what the two give alone in HBase |

## Tests

`ForeignClientsTest.keysOnlyStripsValuesAlsoAmongAlternatives` and `alternativesSeeOlderVersionsBesideOneThatCountsCells` were seen to fail. `aRangeOfColumnsHidesVersionsFromAnEarlierFilterAsInHBase` is expected to fail.

## Cost

Servers read all versions for such a list.
