# An independent test of the last fixes

By a tester who wrote none of the changes since `1a32da057`. All that was staged ran in the simulation, but for one upgrade. The programs were thrown away, and their smallest failing cases became tests.

## What was found

| what | how often | outcome |
|---|---|---|
| After a lost log and a second takeover, [a split's second child served without its writes](../bugs/adopted-close-lost-its-checkpoint.md#the-second-child-of-a-split) | 3 seeds of 301, and none of 352 after the fix, all of which could split and merge | Fixed |
| After a lost log, [a refused compaction was repeated](../bugs/adopted-close-lost-its-checkpoint.md#a-compaction-that-was-refused), and its shard stayed offline | 1 of those 653 | See that page |
| A shard that waits for `lost abandon` serves without its last writes once its old owner dies. The loss stays listed | All 3 seeds in which a shard waited | Not fixed. K34 now says so |
| With only an evicted server left, placement waited for others to gather | 3,092 ms, against 27 | Fixed: 25 ms |
| A rack that had lost power was distrusted like a saturated server | The next rack's shards went to 6 servers of 9 | Fixed: all 9 |

## What was staged, and held

- **Ordinary takeovers.** 67 seeds had eight rounds each, in which coordinators were killed or paused, and often a server killed or cut off from them. Meanwhile 22,708 operations were submitted: splits, merges, moves, flushes, drains, truncations, range deletes, restores, drops and undrops.
  All 98,302 acknowledged rows were there. A probe in the coordinator never saw it begin to mend. At the end no loss was listed, no sweep was held back, and no server kept an old report. This was before the fix of the second child.
- **Lost logs.** Both procedure logs lost up to five rounds of moves, flushes, splits and merges. One to three takeovers followed, each mostly with one server heard late, and in a third of the seeds a server died. Every row was read, and again after a restart of all coordinators and servers. But for the table above, all were there.
- **A rack's verdict, with the old detector and the new.** 1,500 seeds had 3 to 8 racks of 1 to 6 machines, a cut that took up to 450 ms, stalled and dead machines elsewhere, and a coordinator that read its echoes late. No verdict moved by over 50 ms. Each detector gave none within 1.7 s in one seed.
  The suspicion, which seals logs, was over 50 ms later in 291 seeds, and never that much earlier. The mean cost was 5 to 7 ms in calm, 10 to 19 ms amid stalls, and up to 43 ms for a coordinator that was late. That is the price of the fewer false seals.
- **Distrust.** A move to a distrusted server, a takeover, clusters of one, two and three servers, a power cut of all twelve, and twelve losses of racks in turn. A rack that was lost just after the power cut took 6.7 s, against 2.0 s. We did not look into that.
- **An owner's undos.** Five at once, in each of five ways, with room for one. One completed each time.

## Not finished

The last release's drill of an upgrade was run twice on overloaded cores. In the first run a catalog member of the old release did not start in time. The second went forward, back, and half forward again, and was then stopped to free the machine. So it gave no verdict.

## Only read

- **Mixed servers.** An older server never says that it owes reports, so it holds no sweep back. It gets none of the new protection either.
- **`LastAnchors`.** If a step made up for only a part of a stop, the old anchor is still brought back whole. We did not stage that.
- **The catalog's leader, `ComputeTurns`, `UnknownBytes`, schedules against restores, and strays.** We found nothing. A turn is given back in a `finally`, and only the three kinds of request that `UnknownBytes` knows can reach it.
- **An owner's export.** Its clone is named `TABLE.export-ID`. So whoever may read `TABLE.*`, but not `TABLE`, can read it while it lasts.

The checks that were changed are judged [with the others](../changed-checks.md#a-reading-of-the-last-changes).
