# A table of milliseconds lost versions after the time went back

Ids: CO1. Status: fixed.

Found by: an independent test of the core at `67bf8071`.

## How it showed

All clocks were 15 s fast, and were set right. Puts that were 200 ms apart then replaced each other, in a family that keeps 10,000 versions.

## Cause

While a shard's floor is ahead of the time, each pick went up by a microsecond, and was then rounded down.

## Fix

Such a pick goes on to the next millisecond once 1.1 ms have passed since the present one was first given out. A step for every change would carry a busy shard into the future, and one for every millisecond would keep it ahead for good.

Cost: while the floor is ahead, changes within 1.1 ms rather than 1 ms may leave one version. The time takes up to eleven times as long to catch up with a shard that is never idle.

Test: `TimestampPickerTest.putsThatAreApartKeepTheirVersions`, seen to fail without the fix.
