# Which ways of confirming a read are safe

A server that was replaced must not answer from stale memory, so storage [confirms each read](../bugs/suspended-server-reads-stale.md). That round costs more than the read.
Before making it cheaper, we wanted to know which short cuts are wrong, and that a check would catch each.

## The model

`files/fileservice/src/test/spin/confirm.pml` has one read, one round and one fence, in every order. The answer must have been true at some moment since the request arrived.

| rule | verdict |
|---|---|
| All three copies say yes to a round that was sent after the request arrived | Safe, whether the read comes before the round, after it or beside it |
| Two copies of three are enough | A stale read, since one witness is enough for a seal |
| A request shares a round that is under way | A stale read |
| An expired cell is hidden before its [horizon](horizons.md) is durable | An absence that never was, if the read comes after the round |

We had expected that a round beside the read would need the time to be fixed before it is sent. Horizons make that needless: a fenced server cannot log one, so it cannot hide anything new.
A call that must wait for blocks therefore asks at once (`ReadLease.confirmAhead`). A read from memory takes microseconds, and asks afterwards, with all others of its turn.

Two of three would do if every seal revoked two tokens. That saves a third of a round's messages, and a lost rack with one more silent node would then stop a recovery. We kept the rule.

## The checks

No drill asked the file service for a confirmation. The store's simulation runs on storage in memory, and the storage workload only appended.
Now each sealer of that workload has the writer ask as soon as its fence has returned, and a yes is a violation.

| planted bug | caught by |
|---|---|
| `confirm-by-a-round-under-way` | `drill simulation`, seed 28 |
| `confirm-ignores-the-seal` | `drill simulation --file-service`, seed 5, by the new check |
| Only one or two copies are asked | **Not caught** in three minutes of that simulation, so not kept as a patch. A seal revokes every token that it can reach, and the bug shows only if it misses all that are asked. `TokenChecksTest` is its test |

## What a request pays for clocks

Before a server answers a read, it has storage confirm that it has not been replaced. That costs a round trip to three file nodes, or on HDFS a sync, and trusts no clock.

A request to a table with a limit on age, and any write that leaves a timestamp to the server, also needs [a second machine's clock](../../docs/internals/time.md#a-second-clock-for-each-request). The same file nodes show theirs, which costs a write one more round trip.
On HDFS the server asks two other servers instead. `refloat_time_confirmation_waits_total` counts those waits, and `refloat_time_confirmation_seconds` times them.
If no machine of another rack answers, as in a cluster of one rack, the server then asks every machine. That is slower, by 100 ms while two of them are silent, and `refloat_time_all_machines_waits_total` counts it.
