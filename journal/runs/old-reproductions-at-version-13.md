# The old reproductions at version 13

The testers' 232 programs had not run since [`421a3865`](last-closing-runs.md). All ran again at `1a32da057`, on real processes.
**None showed a loss or a wrong answer.** One showed [an outage](../bugs/strays-were-read-only-at-repairs-pace.md), which is now fixed, and RV4 is still broken.

| programs | held at the first try | held later | did not hold |
|---|---|---|---|
| 167 from the tests of `67bf8071` | 150 | 12 | GU8, RV4, UP6 and UP9 **broke**. RC3 did not stage its case |
| 65 from the earlier hunt | 60 | 4 | K11 **broke** |

The first tries ran three to seven at once on six cores, and later as many on five more. Each program is meant to have three or four to itself. So races were met less often than they should be, and one `HOLDS` proves little for those.
Some were adapted before their first try. Nodes were given the start-up cache from about the fiftieth program on. The controls were not run.

## Those that did not hold

| id | what happened | why |
|---|---|---|
| RV4 | A truncation of 12,000 busy shards on three servers kept a read waiting for 20.4 s, and for 19.5 s with four cores to itself. The program allows 10. No request failed | **Open.** The closes alone took 18 to 19 s, and we did not find out why. It was 41 s at `67bf8071`. This program has never held, though [its bug](../bugs/truncation-pauses-busy-shards.md) was called fixed |
| K11 | Shards were offline for 90 s | A known issue, as before |
| UP6 | On HDFS, a forgotten coordinator of version 3 kept the new build out until it was killed | [Its fix](../bugs/forgotten-coordinator-kept-the-new-build-out.md) went with the code for old versions, on purpose |
| UP9 | Two constructors of version 3 do not link | As before. No manual showed them |
| GU8 | `check` exits with 3 after a reader's false receipts. No log is listed as lost | [Meant](../bugs/a-reader-made-up-losses.md), and in the changelog |
| RC3 | In two runs, 300 cancels were all right, but it wants 200 on each side of the race in one run | Each round took a second, and 0.3 s at `31b2607a`. In back-to-back loads of one cell, `writeFiles` takes 0.7 to 1.0 s. We did not find what it waits for. SN4 tests the same bug, and held over 823 loads |

## Those that held later

| ids | the first try | the later one |
|---|---|---|
| ST2 | Shards were offline for over 70 s | [A real bug](../bugs/strays-were-read-only-at-repairs-pace.md), seen in two runs of four. It held in its one run with the fix |
| RV1, RV2, RV3 | **Broke**, with recoveries of 69 s, 104 s and over 120 s. The last two got 0.6 and 0.8 of a core | Held unchanged, two at once on six cores |
| E7 | **Broke**: 12,958 increments ended as unknown, since the caller closed its own channel. By reading, the drills' transport replaced a connection to the starved gateway. The old bug's message was not seen | The same |
| GU10 | **Broke** twice: a denial took 9 to 11 s, with the command's start. Its message was right | The same |
| E4 (twice), PC16, S1, SN2, SN5, ST15 | Did not stage | Held unchanged, two or three at once |
| CL2, T2, UP3, UP10 | Did not compile, **broke**, and twice did not start | Held as adapted |

So T1 stands: with a fraction of a core for a whole cluster, recoveries pass 60 s.

## Adaptations

Each follows from a change that the changelog lists, or from an earlier fix. Nobody else has checked them.

| programs | the change | why |
|---|---|---|
| CL2, E7, S1's `LargePutsKillServer`, `ProxyChaos`, and the recorded check's `Users` | `firstPageAsync` and `Page.nextAsync`, with the same timeouts and cancels. `ProxyChaos` no longer mixes pages with an iterator | `nextPageAsync` is gone. The last two were only edited, and the recorded check compiled |
| T2 | Its stand-in for a server has the real admission, with the same loads and limit. Latency was normal after 1.0 s, and after 19.9 s with the old stand-in | Servers shed now, and clients do not guess |
| GW6 | It goes through our own jar for HBase's API, and a refusal no longer passes | Gateways refuse Google's adapter |
| UP3, UP5, UP7, UP10 | The old build is `421a3865`, where it was of version 5 or 6 | Nothing runs beside a version below 10. So these test the same steps on a later pair of builds, and not the old formats |
| UP8 | Version 5's own client writes the old files | The new client refuses that cluster |
| UP11 | It uses the `Export.java` of `421a3865` | That script is gone |
| GW1, PC8 | Made again as their [two](../bugs/gateway-drop-ran-after-its-deadline.md) [pages](../bugs/load-was-stored-under-old-limits.md) describe | The originals have not staged since their fixes |
| those with S3; GW10 | The S3 server's new folder; Google's client's internal metrics are off | |

## Other programs

The programs for stress, and those of the review of growth, still compile, but for its two rigs for scale and requests. Those need their own patches on `421a3865`, and were never meant for another build.
The rig for scale also uses internals that have gone since: `Copies/AppendOne` and its offset, `Shard.needsSurvey` and `survey`, and `EditScanner.isHorizon`. We did not bring them back, since it would not compile with them either.
