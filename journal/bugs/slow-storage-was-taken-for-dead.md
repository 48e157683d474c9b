# Tries with a fixed time never ended on slow disks and links

Id: SR2, SR3, ST5, ST15. Status: fixed, but for the time that SR2 takes.

Found by: independent tests of the file service and of slow disks and links, at `67bf8071`.

## How it showed

In each case no log was ever fenced, though everything that is needed was in reach.

| id | fault | the fixed time |
|---|---|---|
| SR2 | One rack dies while another is 700 ms away | 300 ms for the ping before a fetch |
| SR3 | The catalog's syncs take 2.8 s | 3 s for a change |
| ST5 | Restarted nodes need 60 ms for a read | 3 s to read a whole copy |
| ST15 | The longest copy's disk needs 4 s for a call | 3 s for each read of a fetch |

## The cause

Each try got the same time, and its work was then thrown away.

## The fix

`RetryPatience` states one rule. A late try is kept while its repeat runs, or else the next try gets longer, and whoever does the work keeps it.

- A call to the catalog is repeated every 3 s as before, but an earlier try can still answer. A late heartbeat is repeated every half second, so a far node stays alive.
- A repeated survey, salvage or urgent fetch joins the one under way, or gets its late result (`SharedWork`).
- A fetch keeps a late source while it asks the next. A sealer with no witness to fall back on waits 30 s for it, and tries far, full and retiring nodes too.
- A writer whose copies are all silent doubles its wait before the next move, and the making of a segment doubles its time.

To double a shared limit after each timeout was rejected for calls, since a lost message or a healed cut would then cost the longest limit. No rule of sealing has changed: ST15 waits for the slow copy, and does not cut it off.

## The tests

`HinderedFenceTest` has SR2, ST5 and ST15, and `CatalogGroupTest.aChangeThatTakesLongerThanOneTryIsAnswered` has SR3. Those were seen to fail without the fix. The first also sweeps syncs of up to 4 s, reads of up to 0.5 s and links of up to 0.45 s.

## What it cost

A seal whose only source hangs now takes up to 30 s to fail, unless that node is found dead first. A copy that rots just after a slow survey is believed for 10 s more than the survey took.

## SR2 still takes over a minute

The seal now ends, but the tester's program was run again and had shards offline for 76 s. One more run on real processes, on four cores of a busy machine, gave 68 s. The round trip between the two racks that were left was 1.4 s, and the nodes used 0.84 cores. Its logs give these times.

| seconds after the kill | what ended |
|---|---|
| 9 | The catalog has a leader |
| 15 | Both standbys decide to take over |
| 34 | The near one has stepped over the far one's generation, made its own log and raised the counter |
| 46 | It has fenced the last coordinator's log: 2.8 s to mark it, and 8.5 s to seal |
| 49 | It has marked its rival's empty log, and is active |
| 51 | The dead server is evicted |
| 62 | That server's log is fenced, in another 11 s |
| 68 | Its shards serve |

Nothing hung. It is about a dozen changes of the catalog in a row, and each of the three that were timed took two round trips, not one. By reading, `FollowerAppender` has one batch in flight, and while a node is dead the count of its absence keeps one there. `CoalescedCalls` does the same to reads.

| cure | gain, by estimate | why it was not built |
|---|---|---|
| A second batch while the first is late | 14 s | Batches that overlap or overtake each other must never be answered before their entries are synced. That has to be shown for Ratis's follower first, with a test of its own |
| Overlapping checks of leadership | 3 s | Too little alone |
| Earlier logs are fenced side by side | 3 s | Too little alone |

So this stays open, as part of [N26](slow-links-put-off-a-start.md), which covers round trips of over a second.
