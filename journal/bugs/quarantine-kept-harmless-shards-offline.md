# Quarantine kept harmless shards offline

Id: C8, C9, T3, K10, P3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

[Quarantine](../decisions/recovery-quarantine.md) sets apart a *suspect*, a shard under which three servers in a row have crashed. It is tried on a *host*, a server that has no other shards.

**How it showed.**
- C8. Servers crashed while they opened a harmless shard, and stayed down. The shard was then never tried again, though up to three healthy servers were left.
- C9. Two suspects and one server: each suspect had the server emptied for itself, which closed the other, and bystanders too, for ever.
- T3. After a loop of crashes had been cured, all shards stayed offline for three to five minutes.

**Cause.** A suspect that blocks opening had no deadline. After five deaths no server was emptied for it while any was dead, and the last server never was. A server
was emptied even if its shards had nowhere else to go, and of other suspects too. The pause between tries grew to ten minutes.

**Fix.** All in `Quarantine`.
- Every suspect has a deadline. Ten seconds after the last crash under a suspect, a server is emptied for it. After 20 s it is tried on the emptiest server, whatever that holds.
  Only one server is risked in that way at a time.
- The pause between tries stops at 20 s. A server that survives its suspects is given twice as many, so that thousands need not be tried one by one.
- A host is emptied only if there is another server, and only of shards that are no suspects.
- One exception is left, for a real culprit. The last live server is spared if five in a row have crashed while they opened the shard, and the last of them has not been restarted.
  It takes eight if other shards went through the same crashes, or if the shard does open.

Drained servers are still not used as hosts. The operator has drained one in order to stop it, and the deadline makes it needless.

**Tests.** In `QuarantineTest`, these failed on the code before the fix: `aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime` (five cases),
`twoSuspectsOnTheLastServerCloseNeitherEachOtherNorItsOtherShards` and `whenALoopOfCrashesHasBeenCuredAllShardsAreBackInTime`.
`ifNothingRestartsServersItStopsUsingThemUpAndWaitsForANewOne` demanded the very thing that C8 is, that a suspect waits for ever after five deaths. It is now
`ifNothingRestartsServersItSparesTheLastAndWaitsForANewOne`, which also checks that no other shard is lost with a host.

The hunt's reproductions `InnocentQuarantine` (plain, `drained` and `many`) and `SuspectsTakeTurns` now hold.

**Cost.** The coordinator cannot tell a real culprit from a shard whose heirs were unlucky, so the 60 s are paid for [with servers](deadly-shard-uses-up-servers.md).
A real culprit now kills a server every 20 s, not every ten minutes, and each try leaves a small dead log until the shard opens or its table is dropped.

## Attempts to break it

An independent reviewer broke the fix in two ways, both in virtual time. Both are fixed.

- **One deadly shard killed every server of a cluster of eight or fewer**, if nothing restarted them, since the last was spared only after eight crashes. Before the fix it was always spared.
  Five are now enough for a shard that is *singled out*: no other shard of its last victim had been through as many. By then two hosts have died of it. Power cuts strike all shards alike, and still need eight.
  `ifNothingRestartsServersItSparesTheLastAndWaitsForANewOne` now runs with 6, 7, 8 and 10 servers, and the first three failed before.
- **Two deadly shards killed every server, after any number of crashes.** One was tried on a host, and the other at the same time on the only other server, which did not count as the last.
  A server that is trying a suspect no longer counts as one that is left. `twoCulpritsAreNotTriedOnTheLastTwoServersAtOnce` failed before.

The price is that a harmless shard whose last five heirs crashed, where it was eight, waits if only one server is left. [That is still open](deadly-shard-uses-up-servers.md).

The reviewer also read that **a takeover started the 20 s afresh**, so that a suspect without a host waited for as long as takeovers came faster than that. The wait now counts from the fence of its last server's log, whose time is in the procedure log.
That is a wall clock's time: a wrong one brings a try forward, or starts the wait afresh as before. `takeoversDoNotBeginASuspectsWaitAgain` failed before.

With the new rule, the three cases of `InnocentQuarantine` and `SuspectsTakeTurns` were run again, and hold. So did 205 fresh seeds of `drill simulation`:
25 each from 730510000 and 730520000, 20 from 730540000, and 45 each from 730600000, 730610000 and 730620000.
