# A beat's writes are run as one call

## The problem

With a hundred clients every write is a call of its own. [The beat](the-beat.md) let those share a wake and an append, but each still had its own admission, check of time, runner, meter, alarm and some twenty futures.
In a server's profile that was 22%, and the shard 12%.

## The design

`WriteMerger` gathers the patient writes of one turn, and `MergedWrites` shows them to the door as the items of one call. The admission, `CallRunner` and `WriteHandler` are the same code as before, so every rule that they have for an item still holds.

| question | chosen | not chosen |
|---|---|---|
| Which calls go together? | Those that would get the same terms: caller, table, length of timeout, need of the clock, and whether the shard is opening | All of a beat. One tenant would be charged for another, and a write that needs no clock would be refused with those that do |
| How many? | As many as make a *small* call, which is about 60 puts. The next begin another, and share its round and append | No limit. The rules for small calls would have needed a second set |
| What if one has to wait? | It alone gets a `PendingCall` then, and its answer comes in parts | Sending the whole batch the slow way. With data at rest, nearly every beat has an increment that reads storage |
| When is memory given back? | When the last of them has ended | Each call's own part. The batch keeps all its requests until then, so that would count too little |
| A gateway's writes? | They go alone. Their deadlines count from their arrival, and a pause could fall between that and the end of the turn | |

We also thought of making each call cheaper instead, which would help reads too. By the profile that could halve the 22%, where merging leaves about 8.

## What it gave

Two servers of one cluster ran the two builds at the same time, under `drill steady` with 100 clients and 3,333 writes a second for each. That takes out the noise of a busy machine, which was a fifth between runs. With one build on both, the second took 1.08 times as much as the first.

| ms a second in the loops that serve clients | first server | second | gain |
|---|---|---|---|
| the same build | 320 | 346 | |
| before; merged | 417 | 394 | **12%** |

That is one run, on four shared cores with the quick compiler. Our first comparison, of two runs in turn, showed no gain at all. A caller whose name no other shares in a beat gains only what it is spared of `PendingCall`.

`MergedCallsTest` has a call that waits beside others, a slow log, and more calls than one batch takes.
