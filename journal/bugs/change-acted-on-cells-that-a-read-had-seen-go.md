# A change acted on cells that a read had seen go

Ids: PC10, PC19, N2. Status: fixed.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

A get found a counter expired, and an increment then counted on from it. A get under a lowered limit showed neither a version nor a mark, and a change that set the mark only if that version was there then succeeded.

## Cause

A change is judged when it enters the log. A read left out edits in flight, which put it before the change, but took the present time and schema, which put it after.

## Fix

`JudgedChanges` remembers the last change before each new schema and horizon. A read that went by those and left such a change out reads again in `ReadBarrier`, with the edits in flight. It is answered once they are durable.

Waiting for the log and then reading again was weighed. The second read has a later time, and so may meet the same race for ever on a row whose cells keep expiring. Here it takes its edits and its time together, under the shard's lock, so two reads are always enough.

At first every read that logged a horizon behind such a change read again. `ModelTest` failed, since it expects no read to see an edit in flight needlessly. A read now does so only if a cell that it hid had not expired for the change.

Cost: such a read is done twice, and waits for a sync. One that hid an expired cell waited for that already.

Test: `ReadsBesideChangesTest`, seen to fail without the fix for gets and scans.
