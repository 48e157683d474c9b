# Slow servers were refilled between their spells

Status: fixed in the simulation. It was not run on many machines again.

Found by: 30 servers on hosts that stole up to half of their processors, where 1,700 shards moved in four minutes.

## The wrong guess

We took it that a dozen were slow at once, and that the cap of a quarter had been passed by. That could happen, and has a test now. But the first coordinator's log has 15 spells of 10 servers, and never over 5 at once. Its successor's has 7 spells, and at most 4.

## Causes

1. **Most spells were over at the first test, 10 s later.** One passed test let the balancer refill the server, and the next spell emptied it again. Being empty, it was also the best target for the next slow server's shards.
2. **The strain of that test was a digest of 4 MB.** That takes 4 ms with the optimising compiler, but 61 ms with the quick one, which crowded machines run, and 100 ms the first time. A call counts as waiting from 10 ms over the quickest. We did not show that this caused a wrong verdict.
3. **The mend of the cap counted dead servers.** With up to seven servers, one that died while slow kept every other from being relieved.

## Fix

A server that passes is *mending*. It is an heir again at once, but is moved nothing for balance or from a slow server. A second test ends that after a minute, and each further spell doubles the wait, up to half an hour.
It counts in the quarter, or a cluster whose servers are slow in turn would end up on a few. The strain is a chain of multiplications, which takes 2.5 ms under both compilers.

| option | verdict |
|---|---|
| Keep it slow until it has passed several tests | Not built. It would be no heir meanwhile, and a lost rack already had too few |
| Test a mending one every few seconds | Not built. Its heartbeats still make it a suspect |
| Mending ones keep their places in the quarter against all but a server that waits half of the time | Built, and failed `aShardThatSlowsAnyServerIsNotHandedRoundForEver`: with one place, a lasting slowness waited for over a minute |
| They also give way after five verdicts in a row | Chosen |

With eight servers and 30 shards, of which two were slow for 8 s in every 50 for five minutes, 23 shards left a slow server before the fix. Now at most 10 do, and none is moved back.

The coordinator also warned of each move whose call such a server left unanswered. It now does so once in 5 s for a server.

Tests: the last four of the drills' `SlowServersTest`, and `FailedCommandsTest`.

## What is left

A new coordinator knows of no spells, and refills after [one test](../decisions/heirs-on-a-noisy-cluster.md#a-server-that-was-evicted-for-being-saturated). A slow server that has died and joins again is slow without asking the cap.
