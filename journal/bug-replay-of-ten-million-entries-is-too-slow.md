# The replay of ten million entries can take over 30 s

Id: K19. Status: open.

Found by: the developers, with `drill coordinator-restart`.

## What a user sees

A coordinator that must replay ten million entries with no snapshot has taken from 16 s to over 70 s, depending on the processors that it gets, where the brief allows 30 s. Meanwhile nothing is recovered.
That needs snapshots to have been off, failing or damaged for a hundred intervals in a row, since a restart from one takes a few seconds. Nothing is lost.
Keep a standby, which has read the log already; give coordinators processors of their own; and act on the alert `RefloatSnapshotsFailing`.

## What is known

| where | time |
|---|---|
| 32 quiet cores | 16.2 s |
| 32 busy cores | 32.1 s, and 31.9 s on HDFS |
| eight cores, on HDFS | 47.7 s |
| three cores of a busy machine, shared with the file service and 600 stand-in servers (this round, seed 449602485) | **not done after 70 s**, when the drill gave up |

The last run was not profiled. [An earlier profile](coordinator-restart.md#replay-is-bound-by-cache-misses) put 82% of the time in applying changes, on one thread, and 2% in fetching the log.
The changes that it suggested were made then, and the figures above are from after them. No further fix has been tried.

## Why it is open

A quicker replay would only move the limit. The fault is that nothing bounds the log: while snapshots fail, the coordinator warns and goes on.
It could refuse new operations then, but half of the entries are servers' flushes, and to refuse those would stop writes. We judged a slow restart to be the lesser harm.

We looked once more for a bound that does no harm, and found none. The likeliest cause of failing snapshots is full storage, and the cure for that is an operation, `table drop`, which must not be refused.
While storage takes no files, servers cannot flush either, so the log then grows by little more than operations and one record a second. To write snapshots as logs would pass the test below, but we know of no real fault that refuses files and takes logs of the same size.

## Test

`SnapshotsTest.whatARestartMustReplayIsBoundedEvenWhileSnapshotsFail` shows the missing bound in virtual time, and is marked as a known bug.
The time itself is shown only by `drill coordinator-restart`, which takes many minutes and passes on an idle machine.
