# An overload outlasted its cause by more than 10 s

Id: T2, K20. Status: T2 is fixed, and K20 was [not reproduced](quiet-table-slows-under-overload.md).

Found by: the independent hunt at `0c425d1a`.

**How it showed.** In `drill overload`, latency was normal 11 to 15 s after the overload had ended. The limit is 10 s.

**Cause.** The client let a queue of half its timeout stand for as long as the overload lasted. In the drill that is 5 s of work. Afterwards half of the capacity is still offered, so it took 10 s to work off.

**Fix.** Once an overload has lasted for a whole timeout, the queue may be only an eighth of the timeout (`ServerBatcher.isTooLong`). It does not begin sooner, so that a slow recovery is not refused.

**Test.** The client's `OverloadTest.aLastingOverloadLeavesOnlyAShortQueueBehind`, which failed without the fix. The hunt's reproduction `OverloadOutlasts` now holds, with 2.1 s.

These are all our runs of `drill overload`, on four cores of a machine whose other cores were very busy. The last was given the capacity that the second had found.

| seed | normal again, s | goodput | writes a second | the quiet table's p99, times its usual | verdict |
|---|---|---|---|---|---|
| 1150434420 | 3 | 109% | 27,000 | 2.48 | passed |
| 1192240443 | 3 | 88% | 22,800 | 2.04 | passed |
| 749009951, `--tls` | 4 | 165% | 28,500 | 2.95 | passed |
| 1192240443, without the fix | 11 | 115% | 29,800 | 2.31 | failed |

**Cost.** Probably some goodput during a long overload. All three runs did fewer writes than the one without the fix, by 4 to 24%, and the hunt's trials pointed the same way.
The machine was too noisy to say how much of that is real.

**What did not change.** An overload that is shorter than the client's timeout can still leave a queue of half the timeout. With the default of 70 s, that takes about a minute to work off.

[K20 also records](quiet-table-slows-under-overload.md) that the quiet table's p99 was 3.1 and 3.2 times its usual, against a limit of 3. That did not happen in these runs, but we changed nothing for it, and 2.95 leaves no slack.
The one lever that we know is the credit on a shared server, in `RequestScheduler`. We did not try it.

## Attempts to break it

An independent reviewer read the change, and did not run the drill. The shorter queue needs four overloaded windows in a row, and a lost call or an idle window begins that count again, so an outage alone does not bring it on.
