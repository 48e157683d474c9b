# Seeds and planted bugs at version 13

All of this shared five cores of a very busy machine. The aim was 1,000 fresh seeds of each simulation, and it is **missed** by far.

## Fresh seeds

| simulation | product | seeds | result |
|---|---|---|---|
| store | `1a32da057` | 30: 14 from 131000, and 16 from 132000 | **132013 failed,** with [a timestamp 21 s ahead](../bugs/a-stop-was-made-up-for-twice.md). That is fixed |
| store | about `f6538ab9e` | 16: 7 from 133000, and 9 from 134000 | Passed |
| store | `eabb586b8` | 24: 21 from 137000, and 135000, 135001 and 136000 | Passed |
| file service | `1a32da057` | 150 from 141000 | Passed |
| file service | `44ac1bb8c` | 15 each from 142000, 143000 and 144000 | Passed |
| file service | just after `d33a84ed7` | 400 from 160000 | **160226 failed,** with [a fence of 7.5 s](../bugs/fence-waited-out-two-faults.md). That is open |

One failure in 70 seeds suggests that 1,000 would find more. The store's seeds were run by a small program that calls the same seven runs as `drill simulation`, since that command tells nothing until it ends.

| seconds of processor time for a seed | plain | cold starts | stopped clocks | wide | expiry | snapshots | files | all |
|---|---|---|---|---|---|---|---|---|
| before | 13.3 | 5.2 | 7.6 | 6.1 | 2.5 | 9.5 | 12.1 | 56 |
| without the strain | 13.0 | 1.1 | 2.7 | 6.1 | 0.6 | 9.6 | 11.7 | 45 |

The strain is the work that a server does when it is examined for slowness. It was over half of one profile, though it takes no virtual time, so the simulation now skips it. The two rows are means of about 23 seeds each, and not the same ones. A seed of the file service takes 10 s.

## Directed seeds

- [A second takeover in K34's setting](../bugs/adopted-close-lost-its-checkpoint.md#a-second-takeover) left a shard without its last writes, and two more attacks broke the first fix. All three are fixed. An independent test of that then found a fourth, after a lost split (`c6c035fa0`).
- [The slow heirs](../bugs/opens-were-begun-again-and-again.md#other-seeds-at-version-13) passed 60 s in 2 seeds of 170. One cause is fixed.

## Planted bugs

Of 62, a drill caught 58. One more has a doubtful verdict, and three have none. The simulations' were run at `1a32da057` and about `f6538ab9e`, and the rest at `eabb586b8`. No seed was run again without its bug.

| bugs | verdict |
|---|---|
| 47 that a simulation checks | Caught by their own checks, each within five minutes. We did not read what the catches said |
| `timestamp-forgotten` (seed 3), `tail-noted-after-seal` (5), `trim-before-manifest` (5, wide), `reads-after-handover` (7), `manifest-of-the-dead` (8), `effects-before-durable` (10) | No verdict in seven minutes on part of a core. Then caught at these seeds, with only the plain run, or that and the wide one |
| `lock-not-restored` | It crawled again, with no verdict. Caught at seed 1 by a new check |
| `undo-loses-a-file`, `restored-epochs-outrank`, `seal-leaves-the-token` | Caught on real processes, each by the violation that it should cause |
| `ack-before-sync` | Caught by seed 0 of the file service. Its own check, which is chaos, was not run |
| `old-catalog-disk-trusted` | **Doubtful.** Its drill failed twice, but only by waiting in vain for a member to join. It was not run without the bug |
| `one-log-acknowledges` | **Not caught** by 49 plain seeds. With it, 13 tests of the procedure log's runner fail |
| `retries-forgotten-with-rows` | **Not caught** in seven minutes, nor by over 20 seeds of snapshots. `RangeDeleteTest` fails with it |
| `trim-before-record` | **Not caught** by 11 plain and wide seeds. `UpkeepTest` fails with it |

Those three checks allow 300 seeds, so we do not know that they would miss. We guessed that closing checkpoints had taken the place of the files which `retries-forgotten-with-rows` spoils, and planted it in their runs too. 24 seeds missed that as well, so the patch stays as it was.

**The new check.** With `lock-not-restored`, a successor takes over 50,000 steps in 30 virtual milliseconds, and the watchdog looks only every 100. It now also counts steps, and fails a run at 50,000 in one second. No second of 21 sound seeds had 1,024.
