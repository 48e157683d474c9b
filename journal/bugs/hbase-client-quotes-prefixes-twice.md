# HBase's `ColumnPrefixFilter` matched other columns

Id: CN1. Status: fixed.

Found by: an independent test of clients at `67bf8071`.

**How it showed.** The prefix `a@b` matched no column `a@bx`. The same went for `{` and `}`.

**Cause.** `bigtable-hbase` quotes a prefix for RE2, and then puts an `@` before each of those three characters (`ReaderExpressionHelper.writeQuotedExpression`). It does so for `MultipleColumnPrefixFilter` too.

**Fix.** `HBaseFilterRepair` takes the `@` out again. It can tell such a pattern, since an exact qualifier has no `\C*` at its end, and a caller's own pattern has that at both ends or at neither. A refusal would have been simpler, but the request is valid. A caller whose user agent was replaced is refused.

**Test.** `ForeignClientsTest.columnPrefixesMayHoldAnyCharacter`, with the real library, was seen to fail.

**Cost.** A pattern of the same form inside a `BigtableFilter` is changed too.
