# An operation that is too large passes for overload

Id: LM5. Status: open.

Found by: an independent test of the limits at `4aec7cd4`.

## How it showed

`createTable` with 40 MB of split keys was `INVALID`, with no effect. With 80 MB it was `OVERLOADED`, with the effect `UNKNOWN` and the text "gRPC message exceeds maximum size". The manual tells programs to wait after that code, and so to try again.

## Cause

gRPC's own limit comes before `RequestScreen`, and `RefloatException` takes every `RESOURCE_EXHAUSTED` for overload.

## A cure, not yet tried

Check an operation's size in `Admin` before it is sent.

Test: `OversizedOperationTest` submits split keys of just over 64 MB.
