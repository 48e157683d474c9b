# Under overload, a quiet table's p99 passed three times its usual

Id: K20. Status: not reproduced.

Found by: earlier runs of `drill overload`, which gave 3.1 and 3.2 against a limit of 3.

## What was run

Nothing was changed for it. [Four runs on four cores](overload-outlasted-its-cause.md) gave 2.04 to 2.95. Two more were made on three cores, which leaves the whole cluster one, of a machine that was overloaded itself.

| seed | options | result |
|---|---|---|
| 709327641 | none | The drill failed before any overload: the cluster did not hold even 62 writes a second within its limits on latency |
| 1372294357 | `--capacity 2000` | Passed, with 1.22. But the usual p99 was already 1.8 s, and the cluster did 2.6 times the capacity that it was given |

**These two runs say next to nothing**, and the earlier ones leave no slack, so the limit may well be passed again. It takes about eight cores of a quiet machine to tell.
The one lever that we know is the credit on a shared server, in `RequestScheduler`. A smaller one [cost goodput](../decisions/server-scheduler.md) when it was tried.
