# A paced batch outruns a slow link

Id: JC3. Status: open.

Found by: an independent test of the Java client at `4aec7cd4`.

## How it showed

Eight threads each wrote one batch of rows of 10 KB, with the default options. At 10 Mbit/s about 3,600 of 12,000 changes timed out, most without having left the client. Given 100 at a time, the same rows were all written at the link's full speed. The default timeout has since risen from 70 to 100 s, and those rows now just fit, in 98 s. At 8 Mbit/s, 2,438 of them still time out.

At 20 Mbit/s thousands were also refused as `OVERLOADED`, by the client's own guess at overload. That guess has since given way to [shedding at the server](../decisions/shedding.md), and one more run of that case wrote all 32,000 changes.

## Cause

`BatchPacer` sizes windows by memory alone: 16 MB each, and 128 MB together. It does not know how fast they drain. Each change's timeout runs while it waits in its `SendQueue`.

## A cure, not yet tried

Keep only as much out as has lately been answered in a small part of the timeout. `getAll` has parts of a fixed size too.

Test: `CompetingBatchesTest` gives eight batches to a server that takes two changes a second. The same changes succeed one at a time.
