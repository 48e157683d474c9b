# Requests in microseconds deleted reversed timestamps, or were refused for them

Ids: CE5, CE6. Status: fixed.

Found by: an independent test of what a shard stores, at `4aec7cd4`.

## How it showed

A table of any milliseconds had cells with reversed timestamps, which microseconds cannot express.

- CE5: a delete *at* 2⁶³ − 1 microseconds removed all of them.
- CE6: a write that depended on such a cell's value was refused, with "too late for a timestamp in microseconds", though it neither gave nor asked for one.

## Cause

- CE5: a range has no mark for an open end. So `TimeRange.convert` took every last of 2⁶³ − 1 for one.
- CE6: a condition's cells were read in the request's unit, whether or not the condition looked at their timestamps.

## Fix

- CE5: the end is open only if the range holds a timestamp that the table could have. That of a single microsecond, 2⁶³ − 1, holds no whole millisecond, and so deletes nothing. Reads and tests convert their ranges in the same place.
- CE6: the cells are read in the table's unit, unless their timestamps go into a digest.

A mark for the open end on the wire was weighed. But `Times.range(x, Long.MAX_VALUE)`, `Times.ALL` and `delete --from` are how programs ask for one today, and their deletes must go on taking every later version. So that form stays an open end, which the manual now says.

## What it costs

Nothing where the units agree. Otherwise a condition makes one more small object.

## Tests

Two cases of `ReversedTimestampsTest` failed without the fixes. A third pins the open end.
