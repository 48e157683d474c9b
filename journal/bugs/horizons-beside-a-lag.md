# The horizons beside a lag starve slow requests, and stop after a raised limit

Ids: BH1, BH2, BH3. Status: fixed.

Found by: an independent test of [the fix of PC11](slow-writer-holds-up-a-later-limit.md) at `28b0d752`.

## How it showed

One row got a put from a clock that was behind, and its family then got a limit on age. In the shard's other rows:

- BH1: a conditional write that takes 3.4 s got no answer in 30 s.
- BH2: after the limit was raised from 1 h to 24 h, a new put that was 30 h old was returned.
- BH3: a get of a row with 40 MB of live and 40 MB of expired cells failed 5 times of 6, though nobody changed it.

## Cause

That fix logs a horizon every second which is ahead of the shard's time. Until then such a horizon was rare, so a condition's early read (BH1) and a row's pieces (BH3) began again at each new one. And a horizon was due only above the last, which a raised limit puts out of reach (BH2).

## Fix

- BH1: under a lag, `ReadSet.Early` filters its cells by the horizons that were logged since. The row is claimed, so all its puts are older than those.
- BH2: a horizon is due when the limit is a second away from the last in either direction.
- BH3: the first piece's horizons are kept with its view, and under a lag the rest is read by them. The fingerprint still checks that they are the same.

## What it costs

A kept view holds a list of horizons. A shard with no lag answers and logs as before. Under a lag, a row whose view was let go still begins again, as under any limit on age.

## Tests

`SlowWriterTest` has one for each id, and each failed before the fix.
