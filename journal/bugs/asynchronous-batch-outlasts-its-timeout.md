# An asynchronous batch of HBase's API outlasts its timeout

Ids: DS7. Status: open.

Found by: a reading of the code at `4aec7cd4`.

## How it showed

By reading, `AsyncTable.batch` of 40,000 rows to a cluster that has stopped ends only after about five times its timeout.

## Cause

`TableCalls.start` sets no timer if the timeout is the connection's, which is the default. `BatchRun.beginPart` never looks at the deadline, so each part of the batch takes a whole timeout.

## A cure, not yet tried

Fail the parts that have not begun once the deadline has passed, as `BatchPacer` does for the native client.

Test: `SilentClusterTest` finds that the second part is sent after the deadline. It is expected to fail.
