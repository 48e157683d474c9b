# What lies beyond the fault model, and why

[The fault model](../../docs/using/fault-model.md#what-no-system-could-do) lists the cases in which Refloat can lose data or answer wrongly, and no design could do better. In each, two different histories look the same to the cluster and need different answers. This page gives each limit with its reason and its test.

## Several old disks

**The limit.** A log's last quarter of a second can be lost if its server and every coordinator die, and each of its copies is old or out of reach. So can more, if the same is true of every other disk that was told its length.
That time is up to a second on HDFS, or with over 300 file nodes. When a whole copy returns, `refloat lost list` reports the loss, unless that copy cannot tell it from writes that were in flight.
A Java client or gateway that made or read the write reports it too, as does one that saw a lost operation complete. Its requests for the tables concerned fail until `refloat lost abandon`.

The coordinators' own log can be cut short in the same way while servers live, if that befalls its twin too, which has [a known issue](../../docs/known-issues.md#lost-data-or-wrong-answers) of its own.

**Why.** Every node in reach is then just as it would be after a plain power cut before the write. After such a power cut the shards must open, so they cannot wait for the missing copy.
Only a further disk that each write waited for could tell the two apart, and one more old disk would undo that.

**Test:** [OldDisksTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/files/OldDisksTest.java). The journal has [the full argument](../bugs/two-old-disks-look-like-a-shorter-log.md#what-is-left).

## Two racks

**The limit.** While one rack of two is away, new writes lie only in the other, on two disks or more. If all of those are destroyed before the first rack returns, the writes are lost, and `refloat lost list` says so. Use three racks or more.

**Why.** A rack that is silent cannot be told from one that is gone, so the shards must go on within 60 s, and there is nowhere else to store their writes.

**Test:** [TwoRacksTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/files/TwoRacksTest.java). The journal has [the full argument](../bugs/two-racks-acknowledge-from-one.md).

## Expiry after an outage

**The limit.** After the whole cluster has been off, or most wall clocks have been put forward, cells expire late by that much. This lasts until the family's limit on age has passed since then, or three minutes if that is longer.

**Why.** A cluster that was off for two hours sees just what one sees that was off for a second and whose clocks are two hours ahead. To expire a cell on time in the first is to expire it early in the second, and only late expiry loses nothing.

**Test:** [RunningTimeTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/RunningTimeTest.java). The journal has [the full argument](cluster-time.md#what-it-cannot-do).

## Most wall clocks are wrong

**The limit.** Timestamps that servers pick are wrong while most machines' clocks are wrong alike, either for over a minute or at a start of the whole cluster. They are behind if most machines stay away after such a start, until a writer on another machine shows the time that most running ones have. A row that was stamped ahead stays ahead.
A cell with a client's own timestamp can then expire early, if that client's clock is wrong in the same way, or if it shows none. So can the cells of a backup that is made or restored meanwhile, though the backup keeps them. Set the clocks before nodes start.

**Why.** Wall clocks are the only source of the true time. When most are two hours ahead, the cluster sees just what it sees after a real outage of two hours, and a young cell looks just like old data that is being loaded.

**Test:** [RunningTimeTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/RunningTimeTest.java). The journal has [the full argument](../bugs/timestamps-without-right-clocks.md#why-there-is-no-cure).

## One machine with a fast clock

**The limit.** If a cluster has only one machine left, and its monotonic clock runs fast, timestamps are ahead.
If it has had no other machine for a day, cells also expire early, by as much as that clock gains while no client on another machine shows its own. Undo and the tokens of operations then go early too.
Today's Java client shows its clock while it is connected, and an older one only when it writes. If the client's clock is the faulty one, and runs slow, cells expire late instead.

**Why.** With no second clock, the machine sees just what a sound one sees in a longer time. A client's clock can slow expiry, which is harmless. It cannot set timestamps back, since it may be the one that is wrong. A cluster of one machine cannot wait for a second clock, or nothing would ever expire.

**Test:** [LoneMachineTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/LoneMachineTest.java). The journal has [the full argument](../bugs/very-fast-clock-is-believed.md#what-is-left).

## Nearly all machines are suspended together

**The limit.** A hypervisor can stop a server together with its clients, and hide that from their clocks. If at most one machine that answers the server ran on meanwhile, timestamps can be behind for up to a minute, and such a cell may expire early. They are also behind for that minute if the only machine that stayed on was suspended.
Give all machines of one physical host the same rack, since Refloat trusts a clock in another rack not to have stopped with its own.

**Why.** With no clock that ran on, the stop looks just like a brief jump of all wall clocks, which must change no timestamp. A single clock that ran on looks just like one that has leapt.

**Test:** [AnchoredClocksTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/AnchoredClocksTest.java). The journal has [the full argument](../bugs/woken-machine-stamps-in-the-past.md#what-is-left).

## A late write through a gateway

**The limit.** A write from one of Bigtable's clients can land after its caller's deadline, and undo a later write. For that it must be held up before a proxy that ends HTTP/2, or both before and behind its gateway.
Google's Java client on a right clock is safe from that, unless the proxy connects to the gateway anew meanwhile.
An attempt of any of those clients whose connection breaks can [land shortly after a retry](../../docs/using/bigtable.md#promises-and-what-a-retry-does-to-them) that the program makes itself. Refloat's own client is not affected.

**Why.** Those clients do not number their writes, and not all say when they sent one. So the gateway gets the same bytes at the same times as for a prompt write, which it must apply.

**Test:** [HeldUpAttemptTest](../../clients/gateway/src/test/java/io/refloat/gateway/HeldUpAttemptTest.java). The journal has [the full argument](../bugs/abandoned-attempt-lands-after-its-retry.md#what-is-left).

## A retry through a gateway

**The limit.** If one of Bigtable's clients repeats a write that has no idempotency token, [both attempts may be applied](../../docs/using/bigtable.md#promises-and-what-a-retry-does-to-them). A repeated put can so replace an append that came in between, as it does in Bigtable.

**Why.** Nothing in the second attempt says which earlier write it repeats, or whether that arrived. An equal write from another caller looks the same, and must be applied.

**Test:** [RetriedWriteTest](../../clients/gateway/src/test/java/io/refloat/gateway/RetriedWriteTest.java). The journal has [the full argument](../bugs/gateway-retry-is-a-new-write.md).

## Another cluster at the same addresses

**The limit.** A client that is given only addresses uses whichever cluster answers at them, and so does a machine at its first start. Give them the form `ID@HOST:PORT`, with the id that `refloat status` shows.

**Why.** They know nothing of their own cluster that the other would lack.

**Test:** [StrangersTest](../../testing/drill/src/test/java/io/refloat/drill/simulated/StrangersTest.java). The journal has [the full argument](../bugs/coordinator-on-the-wrong-storage.md#why-plain-addresses-cannot-tell).
