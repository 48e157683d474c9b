# Can the checks fail? Planted bugs

A check that has never failed proves little. So we put 23 bugs into the system, one at a time, and ran the
whole-system drills against each. All were caught in the end. Seven were not at first, and the work on those found a real bug.
There are now 34; [the latest run](../runs/review-of-changed-checks.md#the-planted-bugs) caught them all.

    ./dev plant                  lists the bugs
    ./dev plant no-fence         patches a scratch copy, runs that bug's check, and succeeds if the check fails
    ./dev plant no-fence drill simulation --seed 500 --seeds 50      another check

The bugs are patches in `testing/drill/planted`; the product has no switch for any of them. `./dev test` checks that each
still applies.

## The simulation

`drill simulation --seed 1 --seeds 300 --failures 1`. The columns give the first seed that failed: before the changes
described below (15 seeds tried), and after. Any change to the code gives each seed another schedule, so read them as
one sample of how rare a catch is. A seed takes about a second. Without a bug, seeds 0 to 299 pass.

| bug | before | after | what showed it | the module's own tests |
|---|---|---|---|---|
| `no-fence` | 6 | 8 | a write lost | catch it |
| `no-read-lease` | **missed** | 5 | a stale read | catch it |
| `lease-from-the-answer` | **missed** | 40 | a stale read | catch it |
| `heir-does-not-wait` | **missed** | 23 | a stale read | catch it |
| `split-does-not-wait` | **missed** | 41 | a stale read | catch it |
| `ack-before-append` | 4 | 3 | a write lost | catch it |
| `trim-before-record` | 6 | 1 | no order explains a row | catch it |
| `retries-forgotten-in-files` | 5 | 4 | a refused write took effect | catch it |
| `retries-forgotten-in-replay` | 1 | 3 | a row that no one write left | catch it |
| `retry-renumbered` | 1 | 4 | one write as two versions | catch it |
| `timestamp-forgotten` | 3 | 3 | a row went back | catch it |
| `silence-is-a-close` | 1 | 9 | a write lost | catch it |
| `shared-file-collected` | 1 | 1 | invariant: garbage that is needed | catch it |
| `children-lose-pieces` | **missed** | 20 | a write lost | catch it |
| `merge-loses-pieces` | 9 | 35 | a write lost | miss it |
| `lock-not-restored` | **never ended** | 2 | invariant: records without end | catch it |
| `effects-before-durable` | **missed** | 57 | the cluster never came to rest | catch it |
| `replies-before-durable` | 7 | 6 | a server logged a bug | catch it |
| `takeover-without-fence` | 3 | 3 | a gap in the procedure log | catch it |

## The file service, in real processes

One run each, with seed 1, on a 32-core machine with a load average near 60. Without a bug both drills pass with
that seed. The module's tests were not tried.

| bug | check | the drill ran for | what showed it |
|---|---|---|---|
| `seal-leaves-the-token` | `drill storage --shape small` | 20 s | 3 entries acknowledged, but the log ends at 2 |
| `old-file-disk-trusted` | the same | 47 s | 47 entries acknowledged, but the log ends at 32 |
| `old-catalog-disk-trusted` | the same | 174 s | a log that had been created was not found |
| `ack-before-sync` | `drill chaos --minutes 2` | 395 s | after 44 s the coordinators stopped: their log was gone |

## What survived, and what we changed

- **All four lease bugs.** Requests went straight to a server only for the shards that it had at the start, and splits
  and merges soon end those. Worse, they included writes, and a write tells a zombie that it is fenced. Now each server
  that is paused or marooned for long gets its own straight traffic, mostly reads alone (`Temptation`). Half of the
  seeds declare a server dead after 1 s rather than 2, and a new fault pauses one between an append and its answer.
- **Bugs in the middle of a split.** A close takes milliseconds, and random faults missed it. We first aimed by looking
  at the coordinator's state every 100 ms. That caught `children-lose-pieces`, but `split-does-not-wait` passed 250
  seeds: by the time we saw a close, its order had left. Now the fault can fall as the order is sent (`Wiretap`).
- **Effects before their record.** A stalled node was always healed, so what it held back was only late. Now a third
  crash first. This is still the rarest catch; the engine's own `ChaosTest` finds it with its first seed.
- **The lost lock** made a coordinator write records without end, and the run ate memory instead of failing. The
  watchdog now bounds the records. It also checks that two procedures never take turns to flush one shard, which has
  not yet fired. The bound is looked at in virtual time, so the catch takes half a minute of real time.
- **Bugs that a node survives.** A coordinator or server that meets an internal error logs it and starts afresh, which
  the simulation took for one more restart. Any logged error now fails the seed (`LoggedBugs`).

The other bugs are caught about as soon as before, some later. One sample each cannot say whether that is chance.

## The real bug

With `heir-does-not-wait` planted, a seed failed in a way that had nothing to do with leases: a family that had just
been added was gone. A request to drop it had reached the coordinator twice. The first copy was refused, as the family
did not exist yet, and the client reported "no effect, ever". Then the family was added, and the second copy ran.
Tokens were remembered only for accepted operations. Copies are not peculiar to the simulation: the client resends
after a silence and after a takeover.

A refusal now uses up its token, as an operation rolled back before its first step, so it is also listed among the
operations (`OperationsTest.aLateCopyOfARefusedRequestHasNoEffect`). We did not build the alternative, a client that
says "unknown" whenever it has sent twice: it would give up an answer that the coordinator can keep true. A refusal for
overload cannot be recorded, so there the client does say "unknown" (`AdminTest`). It says so even after one attempt,
since a caller may have sent the same token before. Submitting the token again settles it.

The lesson: read what a catch says. This one would have gone into the table as a success.

## The simulation's speed

The profile is flat: the coordinator's core takes a fifth, servers answering requests 15%, the watchdog 4%. The only
plain waste was the timers' comparator (3%). The serial collector made little difference: 100 seeds took 90 s with it
and 94 s without, both with 122 s of CPU, much of it the compiler's. In one JVM, 300 seeds took 148 s and 208 s of CPU
(load average 30 to 60), and the last 200 cost 0.45 s of CPU each. The live heap was 6.7 MB after 25 seeds and after
300, and at most 23 MB at the looks between. Seeds 1 to 100 gave the same digest in two JVMs with different collectors.

So use few, long processes. By extrapolation, this takes 16 cores about 7 minutes:

    seq 0 625 9999 | REFLOAT_JAVA_OPTS='-XX:+UseSerialGC -Xms512m -Xmx1g' \
      xargs -P 16 -I{} ./refloat drill simulation --seed {} --seeds 625

## Checks that were changed

`9abcc8e` raised nineteen patches' checks from 20 seeds to 300, stopping at the first failure; six of those bugs first fail
at seed 20 or later. It also moved the check of `ack-before-sync` from `drill storage` to `drill chaos`. We have no record
of whether the storage drill catches that bug. An independent review found that no bug was removed or made cruder.

## Again, after recovery was made fast

An independent review ran the 22 bugs that the simulation checks, at `b8e10b5`, each with its own check. It caught 21.

| first seed that failed | bugs |
|---|---|
| 1 | `children-lose-bequests`, `no-fence`, `no-read-lease`, `shared-file-collected`, `takeover-without-fence` |
| 2 | `ack-before-append`, `replies-before-durable`, `retries-forgotten-in-files`, `retries-forgotten-in-replay`, `retry-renumbered` |
| 3 | `tail-noted-after-seal` |
| 4 | `timestamp-forgotten` |
| 5 | `silence-is-a-close` |
| 6 | `trim-before-record` |
| 8 | `heir-does-not-wait`, `lease-from-the-answer` |
| 14 | `merge-loses-bequests` |
| 18 | `manifest-before-record` |
| 23 | `effects-before-durable` |
| 71 | `split-does-not-wait` |
| 222 | `manifest-of-the-dead` |

- `lock-not-restored` had **no verdict** then. It was stopped twice, after 12 and 15 minutes on a very busy machine. The bug had bitten: 125,000 threads
  were waiting on commands. But the simulation had slowed so much that the watchdog's bound on records was not reached.
- `manifest-of-the-dead` has become a rare catch. At `8696e14`, with design A still drawn, the first seed showed it.

The other five were run at `5645fcf`, side by side on an otherwise idle machine, and all were caught. Without a bug, `drill storage --shape small --seed 1`,
`drill chaos --minutes 2 --seed 1` and the simulation's seeds 1 to 10 passed there.

| bug | the drill ran for | what showed it |
|---|---|---|
| `lock-not-restored` | 21 s | seed 6: records without end |
| `seal-leaves-the-token` | 27 s | 21 entries were read, but the log ends at 19 |
| `old-file-disk-trusted` | 55 s | 41 entries acknowledged, but the log ends at 21 |
| `old-catalog-disk-trusted` | 56 s | a counter went back from 39 to 36 |
| `ack-before-sync` | 412 s | the coordinators stopped: their log was gone |

The watchdog is no different, so with `lock-not-restored` another schedule may again crawl before it is caught.

## Again, after the work on overload, clocks and full disks

[An independent review](../runs/review-of-changed-checks.md) ran all 33 at `9a3e83a`, each with its own check, several side by side on machines of eight cores. It caught 31.
Without a bug, the simulation's seeds 1 to 300 passed there. A seed's wide run is now part of its check, and made the catches that are marked *w*.

| first seed that failed | bugs |
|---|---|
| 1 | `ack-before-append`, `lock-not-restored`, `no-fence` *w*, `pieces-skip-a-family` *w*, `raised-limits-bring-back` *w*, `retries-forgotten-in-replay`, `retry-renumbered`, `shared-file-collected`, `silence-is-a-close`, `takeover-without-fence`, `time-by-wall-clock` *w* |
| 2 | `lease-from-the-answer`, `replies-before-durable` *w*, `trim-before-record` *w*, `writes-into-the-reserve` |
| 3 to 6 | `tail-noted-after-seal`, `children-lose-bequests`, `wide-row-torn` *w*, `retries-forgotten-in-files` *w*, `manifest-before-record` *w* |
| 8 to 19 | `effects-before-durable`, `merge-loses-bequests` *w*, `no-read-lease`, `expiry-by-wall-clock` *w*, `manifest-of-the-dead` *w* |
| 58 | `tombstone-cuts-row` *w* |
| 95 | `heir-does-not-wait` |
| 122 | `split-does-not-wait` *w* |
| in real processes | `seal-leaves-the-token` in 89 s, `old-catalog-disk-trusted` in 215 s, `ack-before-sync` in 480 s |

The two that were **missed** now have other checks:

- **`timestamp-forgotten`** passed 300 seeds. Servers now take their time from the cluster, and no fault made that go back, so a shard's memory of its timestamps was never needed.
  It is needed when everything restarts with every clock behind. Every fourth seed now ends so, under load (`ClocksSetBack`), and seed 3 shows an old value coming back.
- **`old-file-disk-trusted`** passed `drill storage` once, on a machine with a load average over 50. Three later runs all caught it, so that catch depends on timing.
  Its check is now the file service's simulation, where a catch repeats.

With those two checks, all 30 that a simulation checks were run again at `1390716`, and all were caught.

## In the last round

All 36 were run at `000e8d0e`, each with its own check, and all were caught. That was before the fixes that followed the testers' finds. The slowest in the simulation was `heir-does-not-wait`, at 554 s on three busy cores.
We did not run the same seeds without the bugs at that commit.

With small appends sent as calls, chaos caught `ack-before-sync` in 485 s, so 270 s is too short a wait for it. For a quick verdict, add `drill simulation --file-service --seed 0 --seeds 100 --failures 1` to the command. That caught it in 8 s.

## At version 8

[The closing runs](../runs/closing-runs-at-version-8.md#planted-bugs) have every verdict. Two bugs had none after many minutes, for different reasons.

- **`confirm-by-a-round-under-way`** shows only with no read lease, which is how servers are shipped but only one seed in five. The server must also stop, clocks and all, between storage's answer and its arrival.
  Every seed with no lease now begins with that fault (`Mischief.suspendBeforeAnAnswer`), and seed 1 shows a stale read.
  Our first try held back storage's answers from a server that ran on. That caught nothing: a confirmation that is late is given up, and the append that replaces it meets the fence.
- **`pieces-skip-a-family`** had become harmless. We first took it for a rare catch, and had the model read a wide row across a drop on purpose. That still showed nothing.
  A print in the planted line showed that it was reached, and that the server then refused the reply, as it does [since reads keep to their families](../../store/server/src/main/java/io/refloat/server/rpc/FamilyCheck.java).
  The patch now removes that refusal too, and seed 4 catches it. We kept the aimed read.
