# The file service's simulation killed the wrong client, and then never ended

Id: T10. Status: fixed.

Found by: a developer, whose fix for [F13](catalog-gave-up-every-node.md) changed the schedule of seed 5.

## How it showed

`refloat drill simulation --file-service --seed 5 --seeds 1` ran for ever, and so did `FileServiceRunTest`. The fault was in the simulation, and not in the store.

## The cause

The fault that leaves a rack down connects a client, writes an entry, and kills the client that connected last. If the workload connected one of its own during the write, that one was killed instead.
The workload then waited for its dead client to close. The writer that should have died lived on, so such a run also tried less than it was meant to.

## The fix

The fault notes its client before it writes.

## The test

Seed 5 of `FileServiceRunTest`, with the schedule of that day.

## What it cost

Nothing.
