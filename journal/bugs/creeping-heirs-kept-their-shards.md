# When most heirs crept, they kept their shards without a limit

Id: K21. Status: fixed.

Found by: the independent hunt at `0c425d1a`, by reading.

**How it showed.** In virtual time, with seven of eight heirs creeping, a dead server's shards were away for all of ten minutes, while the eighth heir stood idle.

**Cause.** `Patience` judges an heir by the median of its peers, and the median crept too. Judging by the best peer would begin recoveries again and again on a network that is simply full.

**Fix.** Find out by trying. When an heir has taken over 20 s, at less than about 1 MB/s, and some server has nothing to open, one shard (the *scout*) is moved to a server that does not creep.
If it opens there within 5 s, the other shards of creeping heirs follow. If not, they stay.

**Tests.** `SlowServersTest.ifMostHeirsCreepThoseThatHaveFinishedTakeOverInTime` is the first case, and failed before the fix. The shards are now back within 30 s.
`ifThoseThatHaveFinishedDoNoBetterOnlyOneShardIsBegunAgain` shows the other side. Nothing was run on a really throttled network.

**Cost.** A scout's work is thrown away. A small scout can mislead, and then the creeping heirs' work is thrown away too, once: each further heir gets twice as long.
If *all* heirs creep, there is nobody better to give the shards to, and they keep them.

## Attempts to break it

An independent reviewer read `Patience`, and ran nothing new. No loss or endless loop was found, since each abandoned open doubles that shard's patience. But there is one scout at a time,
so **a scout that no server could open prevented any other**, and the rest stayed with their creeping heirs. That is fixed too. A scout that its new server fails to open, or is late with, is a scout no longer.

That alone did not pass the test. Each server on which the bad shard had failed was avoided just like one that creeps, so soon all were, and the next scout went to a creeping heir. Now a server that creeps is avoided first.
`aScoutThatNoServerCanOpenDoesNotKeepTheOthersWithHeirsThatCreep` failed without either half.
