# A mutator's timeout starts late

Id: HB16. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

One server was killed while the coordinators were away for 15 s. An `AsyncBufferedMutator` with a timeout of 1 s then answered a put to a healthy server 14 s after its flush.

## Cause

`WriteBuffer.send` holds each batch until the one before it has ended, to keep each row's order. A batch's timeout starts only then.

## A cure, not yet tried

Count the timeout from the flush, and keep the order for each row and not for the whole buffer.

Test: none yet. HBase's API takes its time from the system, so a simulation cannot run it.
