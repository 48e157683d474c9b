# Where the work on losses left us

## Runs after the independent tests' fixes

These were at `b7ea0903`, on a shared machine, with fresh seeds. They followed [the independent check](promise-check-after-the-losses.md), with the same program. Later changes to the product touch only HDFS.

| run | seed | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|
| `clocks` | 700389627 | 97,660 | 20 | 34.6 s | All held. 951 reads saw expiry late, by at most 17.6 s, which the power cuts excuse |
| `storms` | 369582423 | 112,035 | 135 | 23.5 s | All held |

`drill simulation` ran 180 fresh seeds, where we had planned 1,000, and **two failed**. In the run with stopped clocks, seed 9301019 gave a timestamp that was 5.2 s behind, and 9302016 one that was 10.9 s behind.
Neither was traced. The symptom and the rate are those of [C44](../bugs/woken-machine-stamps-in-the-past.md). `./refloat drill simulation --seed 9301019 --seeds 1` repeats the first.

## What should come next

1. **Losses and wrong answers that have a cure which is not built.** They come before any work on speed. [K34's last second](independent-test-of-durability.md), [parts of C44, C48, C91 and C1](independent-test-of-time.md), and [K18](../bugs/abandoned-attempt-lands-after-its-retry.md#the-ping).
   The new clocks are also [weaker than the old](../decisions/anchored-clocks.md) where a client is suspended with its server, and the same test saw expiry 106 s late, which was [traced later](two-long-waits.md).
2. **A possible slowdown.** [`twentieth`](twentieth-after-the-losses.md) was much slower in two runs of three, and its p99 before the fault about doubled in all three. Outages in `storms` were 20 and 23.5 s, against 4 to 6 s at `0c425d1a`.
   Nothing has been isolated. Time `--max-age 0 --shared-probe` first. Our guesses are the sync that a read pays for [a horizon](../decisions/horizons.md), witnesses for each write when client and server share a machine, the catalog's records of logs' lengths, and the listing of flush notes in each recovery.
3. **A test that can fail on starved cores:** `HdfsDefaultsTest`'s hung disk, in 2 hangs of 55. And fences of up to 12 s in `LeadersRackTest`'s scenario, which nobody has traced, and which that test does not judge.
4. **Changed checks that nobody independent has read:** the set-up of `TimeRuleTest` and `SchemasTest`.
5. **Tried once, but not in CI:** `rolling-restart --new-build`, the export from `0c425d1a`, the real client of `eca08f7b`, and the alerts' tests. Neither fixture has HDFS or flush notes. The planted bugs apply, but most have not been run since the schedules changed.
6. **Not begun:** snapshots; taking the drills off a node's class path; refusing package cycles in every module. `./dev test fast` took 126 s on 15 busy cores, and was not timed again after four more classes left it.

## A lesson

Eight lines of work were told to wait for one signal before they merged, and it came 50 minutes late. All of them then merged within an hour, on a machine with a load of 100 or more, which left no quiet time to measure.
A wait for a signal needs a deadline, in a plan as in a protocol.
