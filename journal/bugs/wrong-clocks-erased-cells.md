# Wrong wall clocks erased cells, or kept their table offline

Id: C1, C2, C3, C4, C5, C6, K1, K2, K8, P1, P2. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

A table kept its cells for an hour. It had 100 rows, a counter at 1000, and a lock that alice held. After each of the first four faults below a scan found no rows, the counter went to 1, and bob could take the lock.

| id | fault | the hunt's reproduction |
|---|---|---|
| C1, K1, P1 | Everything starts with a clock that is two hours ahead. If it is behind, what is written then is lost when it is mended | `ColdStartAhead`, `ColdStartBehind`; chaos, seed 993923699 |
| C2 | Two machines of five outlast the others by two minutes, and start first, with wrong clocks | `MinorityOfClocks` |
| C3 | All clocks jump for five seconds, while a machine joins | `JumpOfAllClocks` |
| C4, K2 | All clocks jump for 70 s | `JumpOfAllClocks long` |
| C5, K8, P2 | Half of the machines come back, with right clocks. The table stayed offline until somebody acted | `HalfOfTheMachines` |
| C6 | The first machine of three to come back is a year ahead. A shard's timestamps stayed a year ahead | `OneClockInDoubt` |

## The cause

One time did two jobs. It labelled cells, which needs wall clocks, and it measured their age, which does not. The machines voted on it, and whenever the vote went wrong, cells expired at once. Each earlier patch of the voting had left another way in.

## The fix

[A cell's age is now the time for which the cluster has run](../decisions/cluster-time.md). Wall clocks only make the time *step*. Each step is recorded before any server hears of it, and makes no cell older.
So a cold start can go on from the recorded time, and no table has to wait for a majority. The provisional time is gone.

The vote now decides only timestamps, and is better too. File nodes and standbys vote, a machine is a host and a rack, the number of machines falls only after a day, and one that joins cannot hurry a step.

Writing it down showed three more ways to go wrong, which are closed as well.
- A server that never hears of a step goes on stamping by the old time. So the old time counts until every server has reported the step, or has been fenced.
- Cells go on expiring while no coordinator runs, and would come back at a cold start. So servers then mark the time in shared storage.
- A limit on age that is still being raised would hide the cells that are stamped after a step back (`SchemasTest`).

## Tests

`RunningTimeTest` has each fault above, in virtual time. Its seven tests of them were seen to fail on the code before the fix, as were the one for the unheard step and 10 of the 16 seeds of `ColdStartRunTest`.
It also raises limits across two cold starts, and lets cells expire with no coordinator. The old code passed those two, which guard against what the fix could break. The test of the unheard step, the one with no coordinator and `SchemasTest` were each seen to fail with their guard taken out of the new code. `TimeStepsTest` checks the argument itself on 400 random steps.

`drill simulation` no longer mends clocks. Its restart of everything draws a minority of wrong clocks, and each plain seed also has a `ColdStartRun`: three cold starts of one to five machines, with any number wrong or away.

`ClocksSetBack` now waits until the time has really gone back, since a restart no longer makes it. The four planted bugs about time and raised limits are still caught.

| run after the fix | result |
|---|---|
| The eight cases of the hunt's reproductions, twice | all printed HOLDS |
| `drill simulation`: 580 wide seeds (1767654323 among them), and 140 plain ones with their cold starts | all passed |
| An independent check with real processes: wrong clocks on one host, and on five | every promise held, in one run each |
| The same with few machines or few right clocks at a cold start, twice | nothing was lost, early or offline for too long. Timestamps were behind by the outage, only while two right clocks of five were up |

## What it cost

- **Cells expire late** after the whole cluster was off, by the length of the outage, and after a step forwards, by its size. That lasts until the limit on age, or three minutes, has passed since. [No design can avoid both this and early expiry.](../decisions/cluster-time.md#what-it-cannot-do)
- **Timestamps are behind by the outage** while no majority of right clocks is up after it. Before, a table with no limit on age took them from whichever clocks were up, right or wrong. See [what is left](timestamps-without-right-clocks.md).
- A cold start opens no shard until 3 s after a coordinator has taken over.
- The coordinator writes one record a second, and asks every file node for its clock every 5 s.
- While no coordinator answers, each server that has a table with a limit on age makes and deletes one name in storage every 2 s.
- After most machines are gone for good, expired cells stay hidden but are not deleted for a day.
- Formats: the procedure log's record of the time has more fields, and the coordinator's snapshot a new version. The old ones are not read. Storage has a folder `time/`. Heartbeats, commands, and the replies of file nodes have new fields, so servers and coordinators must be upgraded together.

## Failed attempts

A first trial took today's lateness off limits that had been raised long before, so hidden cells came back after a later cold start. A raised limit now records the lowest timestamp that it kept.
That trial also waited a minute before it believed a majority that had come late, and believed the first rack of a local cluster at once.

## Attempts to break it

An independent reviewer read the design, its code and [the checks that changed](../changed-checks.md), and ran eight attacks in virtual time. All eight worked. [Five are fixed](running-time-went-wrong.md). Fixed later were [two with monotonic clocks](stopped-clocks-expire-cells-early.md), and [one with marks that fail](unrecorded-time-brings-cells-back.md). [Former limits](former-limits-grew-without-bound.md) now have a bound.

The new writes were only read about, and not run on full disks or on HDFS. The record of each second joins a log that already takes several heartbeats a second, and is cut at snapshots like them.
A mark is a name without data, on HDFS a directory. Each server deletes its last mark but one, and the sweep deletes any that the record has passed, so none stays for good.
