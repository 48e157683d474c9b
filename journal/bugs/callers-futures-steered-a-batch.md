# What a caller did with a future or a thread changed what the client sent

Id: CL1 (N1), CL11, CL12, CL18. Status: fixed.

Found by: an independent test of the Java client at `67bf8071`.

| id | how it showed | cause | fix |
|---|---|---|---|
| CL1 | After `completeOnTimeout`, a row's earlier change replaced its later, acknowledged one | The next change waited on the very future that the caller held | `WriteBatch` chains on the router's futures, and the caller gets copies |
| CL11 | A callback that waited for the row's next change hung for good | The same | The same |
| CL12 | An interrupted `writeAll` sent 997 changes after the one that it called failed | It only stopped waiting | An interrupt fails the waiting changes with the effect `NONE`, and abandons those that were sent. So it does for `write` |
| CL18 | On the common pool, blocking writes threw `RejectedExecutionException`, and were applied | `CompletableFuture.get` asks the pool for a spare thread | If there is none, it waits on a latch |

**Option.** A latch for every wait would be simpler, but would take the spare threads from programs that rely on them today.

**Tests.** All four of `BatchOrderTest` failed without the fix.

**Cost.** Three more small futures for each blocking write.
