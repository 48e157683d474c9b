# The independent check of the promises

**The last commit checked is `fa70730`, and [it failed](promise-check-fast-recovery.md#the-closing-check)** on the promise of 60 s. This page has the checks before recovery
was made fast. Their last commit was `42d088a`, and [it passed](#the-closing-check), after three others had failed.

The first was made by a reviewer who wrote none of the product. **It failed.** All six runs broke a promise
about time, from two bugs. None showed a lost write, a doubled one or a wrong answer. The aim was two hours of faults; a run
stops at its first violation, so there were 48 minutes. [After the fixes](#again-at-4b32e7e), two runs of three passed,
and the other found a third bug.

## The runs, at `da7b58b`

`REFLOAT_JAVA_OPTS=-Xmx1g ./refloat drill chaos --minutes 20 --json --seed N`, six side by side on fresh seeds. They shared 32
cores with a sweep of the simulation, at a load average of 214 (326 at most). That is far from how anyone should run a
store, and it is what brought the second bug out.

| seed | faults until | faults | operations completed, rolled back | acknowledged writes | result |
|---|---|---|---|---|---|
| 1775665968 | 96 s | 24 | 596, 227 | 162,426 | a file node never rejoined: finding 1 |
| 1544772943 | 292 s | 55 | 423, 154 | 174,908 | a shard took 69.8 s: finding 2 |
| 1534166402 | 589 s | 142 | 790, 313 | 361,179 | the client gave up at 70 s: finding 2 |
| 374168754 | 598 s | 136 | 885, 336 | 370,506 | the same |
| 1700223392 | 637 s | 155 | 762, 271 | 389,176 | the same |
| 1363319537 | 659 s | 127 | 796, 294 | 393,662 | a shard took 61.1 s: finding 2 |
| all | 2,872 s | 639 | 4,252, 1,595 | 1,851,857 | |

Faults: 225 kills, 82 pauses, 27 partitions, 29 one-way and 27 partial ones, 27 lossy links; 28 slow, 27 full, 29 corrupt, 27 wiped
and 27 rolled-back disks; 27 power cuts, 29 losses of the whole cluster, 28 clock jumps. No kind was left out. 165 struck during a
recovery, 265 during a takeover and 365 during an operation. Power cuts took back 994 unsynced writes. For 656 s the faults left too
little to serve with, and outages were excused. One catalog member stopped on a full disk and had to be started again
([since fixed](../decisions/catalog-ratis.md#a-leader-that-stopped-on-a-full-disk)).

Two more seeds (138278721, 1893527372) were stopped by hand after two minutes, to free the machine, and count for nothing.
The first reported a dead catalog member as it was being stopped, which we put down to the stop. A drill that is
stopped now says so, and gives no verdict.

## What each check covered

The names are those of [the list of promises](../promises.md).

| promise | what exercised it | result |
|---|---|---|
| `LATEST_WRITE`, `EXACTLY_ONCE`, `ATOMIC_ROW`, `COMPLETE_SCAN` | every put, delete, check-and-put, increment, get and scan; a scan of the table before and after a last power cut (which seed 1775665968 did not reach) | held |
| `ONE_WRITER` | writes and reads sent straight to servers, whatever the map said | held |
| `WHOLE_OPERATIONS` | bursts of conflicting operations, with cancels and deadlines | held |
| `VALID_REQUEST`, `DECIDED` | every reply, every row | held |
| `BACK_IN_TIME` | every request; a probe of each shard at the end of each storm | **broken in five runs** |
| the cluster becomes whole with no human | the wait after each storm | **broken in one run** |

Not covered here: the 30 s restart, the stuck lock, a pause as long as 90 s, recovery at scale, and separate machines.

## Finding 1: a connection that never finishes its handshake

`file-node-3` ran, but a new catalog leader did not hear from it in three minutes. That member had lost power, silently, 0.4 s after
an earlier start. If a peer vanishes between accepting a connection and gRPC's greeting, the channel stays "connecting" for ever:
there is no limit on the handshake, and keep-alive runs only while there are calls. Any role, or a client, could lose a peer this way.

No dump was taken of that node, so the link to this run rests on the timing. The bug itself is easily shown: accept one connection and
stay mute, then start a real listener on the port. Calls failed for all of 50 s. With keep-alive allowed without calls, on both
sides, they got through after 19.7 s.

## Finding 2: a read holds its turn while it waits for the lease

In each case the servers were back in 6 to 35 s, and the remaining 29 to 64 s went on "reads are queueing up". For seed 1534166402 that is
over 60 s from detection, so it breaks the brief and not only our stricter rule.

Thread dumps of four such servers showed 98 to 408 reads waiting for one of 8 turns. On three of them, 6 to 8 of the holders were
parked in `ReadLease.confirm`. Once an append takes longer than the 200 ms lease, the lease has always lapsed, so every read keeps its
turn for a whole append: under 40 calls a second, and each scan is a call. The fourth server's reads were waiting for blocks from
storage. Slow storage would do the same on an idle machine. The cure is to confirm after giving up the turn, so that all waiters share one append.

The dumps were taken while seeds 1700223392 and 374168754 were already 45 s or more into the wait that failed them.
**A wrong first guess**, from reading the code: that scans crowded out gets, and refused reads lost their place.

## Again, at `4b32e7e`

With both bugs fixed: `--minutes 10`, three side by side, beside the project's tests, at a load average of 100 to 160. That is milder
than before, and a seed does not fix the timing, so the regression tests say more about the two fixes than these runs do.

| seed | faults | operations completed, rolled back | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|
| 1775665968 | 161 | 1,247, 462 | 378,272 | 20.8 s | **failed**: finding 3 |
| 1534166402 | 162 | 1,055, 396 | 377,720 | 36.1 s | passed |
| 1435700487, fresh | 137 | 990, 328 | 384,252 | 26.7 s | passed |
| all | 460 | 3,292, 1,186 | 1,140,244 | | |

Faults: 161 kills, 60 pauses, 19 partitions, 20 one-way and 20 partial ones, 20 lossy links; 19 slow, 20 full, 21 corrupt, 20 wiped
and 19 rolled-back disks; 21 power cuts, 20 losses of the whole cluster, 20 clock jumps. Every promise about data and about time held.
(Three runs begun with the wrong length, one on seed 1544772943, were stopped within 20 s. Stopping a drill makes it report violations.)

## Finding 3: a closed connection is reported as a bug

As the whole cluster was killed, nine requests failed with `INTERNAL`, "channel closed", which breaks `VALID_REQUEST`. Three
operations were being followed at that moment, so the record has no end for them, and `WHOLE_OPERATIONS` was reported too.

gRPC gives `UNKNOWN`, not `UNAVAILABLE`, for a write to a socket that has just closed. `ActiveCoordinator` retries only `UNAVAILABLE`
and `CANCELLED`, and hands anything else to the caller. That is read from the code and the message, and was not reproduced.
The proposed cure is for `GrpcNetwork` to call it `UNAVAILABLE`. It was not fixed in the commit that was checked.

## Fault tests that were changed

| change | verdict |
|---|---|
| `bc582f8`, a catalog that lost all its disks | As strict, and more: every copy must still stay, and the file must read back after a restore. Nodes no longer join such a catalog, so the rule for unknown copies is left to `NamespaceTest` and `aNewLeaderKeepsTheCopiesOfAFileThatIsStillBeingWritten` |
| `dd6e13b`, both timings of a crash at every record | Stricter than its parent, but not quite as strict as the first version: under the old timing nothing demanded a rollback any more. Counts showed that only a merge that meets a death differs between the timings. `1f3347f` demands the rest again |
| `817d4f9`, corrupt disks moved out of `Saboteur` | The same faults, draws and checks |
| `724e8fd`, fewer excuses | Stricter: it only takes nodes off the list of those that excuse an outage |
| `5dc223d`, a kill to bring a recovery about | Stricter: more faults, the same limits |
| `6fb675d`, the last fault is held; copies are remade after 8 s | Stricter in both aims, with no limit changed. One doubt: had serving wrongly depended on repair, the usual 60 s would have shown it and 8 s may not. It also changed what a seed draws, so the seed that had failed before it cannot be repeated |
| `4b32e7e`, the simulation waits for servers to rejoin | A right fix for a race in the test, but it gave the cluster 60 s twice where it had had 60 s once. `061610e` restores the one limit, and with it the test is as strict |

A second independent review read these changes. It did not run the planted bugs again.

| change | verdict |
|---|---|
| `b26ceee`, aimed faults and logged bugs | Stricter: no check or limit was removed or eased, and two checks were added. The mix moved: half of the seeds detect silence after 1 s, and a third of stalls end in a crash, so it takes more seeds to try the shipped 2 s, or a late write, as often |
| `e8421b1`, ambushes on the order to close | As strict: the same checks, kinds, lengths and number of ambushes. They fall as the order leaves or soon after, where they fell up to 100 ms late. A close that drags on is now struck late only by chance |
| `1ddf7e7`, a bound on records | Stricter: it only adds a way to fail |
| `c0783dd`, refusals are listed as operations | **Weaker.** The assertion had to change, but it let any number of rolled-back operations through, even for malformed requests. `4fe57bc` demands the exact eight |
| `6fb675d`, `--replace-after=8s` | **Weaker**, so the doubt above was right. A held fault may cost 60 s, so service that needed repair would have passed, and failed as shipped. Since `57a9089` odd seeds keep the shipped minute; a soak needs both kinds |
| `980cd63`, a product fix | Sound. Only a local failure has an `IOException` as its cause, so a peer's bug is still reported as one. The cause is kept, so the call still counts as perhaps sent, and tokens make the retry safe. Its test checks the mapping on a status made by hand, not that gRPC gives that status |

The closing check read seven more. It ran none of their tests by itself.

| change | verdict |
|---|---|
| `4fe57bc`, the exact operations | Stricter than its parent, and as strict as before `c0783dd`: one operation more or fewer fails it |
| `57a9089`, odd seeds wait the shipped minute | As strict: no check, limit or draw changed, and even seeds are as they were. An odd seed seldom has a node away for long enough to have its copies replaced, so a soak needs both |
| `1114233`, an exit on a full disk | Stricter: it only removes an excuse |
| `155b8c1`, no verdict after a signal | As strict: a drill that nobody stops is judged as before, and a stopped one exits with the signal's code and never says `ok`. Violations seen before the signal are left out of its result, so a stopped run must not be counted |
| `7ea6bf9`, instruments for the blackout | As strict. Chaos, the simulation and the history's checks are untouched, and the load sends the same traffic. `rack-loss` keeps its 60 s and gains two checks: an orphan that answers before detection, and a first read of each. Its workload did change: `small` is now Zipf, and the probe is rehearsed, so its figures cannot be set beside older ones |
| `0219c67`, a probe's row that cannot be written | Stricter: it is still a violation, and the history is now checked too. Made after the commit that was checked |
| `26a8031`, the folder of a member that cannot begin a file | As strict: the same fault and assertion, once the member has joined. Also made after that commit |

## The closing check

By another reviewer who wrote none of the product or its fault tests. Each fix began it again, on fresh seeds:

- five of `REFLOAT_JAVA_OPTS=-Xmx1g ./refloat drill chaos --minutes 24 --json --seed N` side by side, three odd seeds and two even;
- beside them, at the lowest priority, twenty of `./refloat drill simulation --seed B --seeds 500 --json`, ten at a time;
- a run on [separate machines](promise-separate-machines.md#three-new-timetables).

No seed was run twice. The failing seeds were not tried on the fixes: a seed does not fix the timing, so the regression tests say more.

| commit | mean load average (32 cores) | chaos | simulation, from seed B | separate machines |
|---|---|---|---|---|
| `946233b` | 152 | **3 of 5 failed** | 1042609296: 5,000 passed, the rest stopped | passed |
| `56c90d9` | up to 230 | stopped after 4 to 6 minutes | 906439787: stopped | stopped |
| `9bfd9ec` | 170 | **1 of 5 failed** | 910457339: 5,000 passed, the rest stopped | passed |
| `95724ab` | 139 | **1 failed**, 4 stopped after 14 minutes | 1484301400: 5,000 passed, the rest stopped | passed |
| **`42d088a`** | 127 | **all 5 passed** | 425119856: **10,000 passed** | **passed** |

Runs were stopped only because their commit was known to have a bug and its fix was ready. They have no verdict.
The findings are in [chaos-findings.md](chaos-findings.md). The longest wait is for the last shard at the end of a storm.

| commit | seed | faults | operations completed, rolled back | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|---|
| `946233b` | 1989827571 | 326 | 2,232, 939 | 865,042 | 51.3 s | passed |
| | 116461866 | 257 | 1,940, 793 | 777,052 | over 70 s | **failed** at 1,290 s: finding 7, reads |
| | 985324885 | 356 | 1,973, 798 | 866,294 | 43.1 s | passed |
| | 1376214012 | 111 | 459, 171 | 313,898 | 65.0 s | **failed** at 523 s: finding 7 |
| | 185705589 | 310 | 1,778, 676 | 808,622 | for good | **failed** at 1,440 s: finding 8, the catalog never came back |
| `56c90d9` | 716373669, 1912418166, 514644259, 501049760, 1860118915 | 257 | | | 57.9 s | stopped |
| `9bfd9ec` | 565591911 | 348 | 2,084, 793 | 868,804 | 39.8 s | passed |
| | 709274954 | | | | 51.5 s | **failed** at 1,208 s, a write waited 70 s: finding 9, compaction |
| | 1808015193 | 331 | 2,389, 906 | 875,974 | 46.2 s | passed |
| | 525822932 | 344 | 2,442, 929 | 869,036 | 32.4 s | passed |
| | 1410441537 | 341 | 2,475, 965 | 875,591 | 34.1 s | passed |
| `95724ab` | 1573560405 | 185 | 1,149, 423 | 403,996 | over 70 s | **failed** at 661 s: finding 10, a full disk |
| | 1291353943, 1908834512, 153690354, 1096885565 | 1,075 | | | 23.2 s | stopped |
| **`42d088a`** | 803745993 | 507 | 5,390, 2,002 | 902,974 | 23.4 s | passed |
| | 201916762 | 500 | 5,742, 2,064 | 901,987 | 21.4 s | passed |
| | 293760441 | 512 | 4,976, 1,762 | 891,030 | 17.0 s | passed |
| | 452624640 | 541 | 5,501, 2,015 | 892,854 | 18.8 s | passed |
| | 692263811 | 505 | 5,919, 2,027 | 893,014 | 19.6 s | passed |
| | all five | 2,565 | 27,528, 9,870 | 4,481,859 | | |

At `42d088a` there were 968 kills, 318 pauses, and 105 to 108 of each of the twelve other kinds. 747 struck during a recovery, 793
during a takeover and 1,609 during an operation. Power cuts took back 12,000 unsynced writes. The simulation had 213,993 faults,
972,509 operations and 47 million acknowledged writes.

### What it does not show

- Every failure was about time or coming back, and none printed a lost write or a wrong answer. But two could not have shown all:
  seed 185705589 had no table left to scan, and seed 709274954 had **no check of its history at all**, because a probe's row that
  could not be written ended the drill there. `0219c67` has since mended that.
- Findings 8, 9 and 10 each failed just one run of all these, so two clean hours can well miss another like them. Finding 10 had
  left its mark in the logs of most runs, without failing them.
- For 2,366 of the 7,200 s the faults left too little to serve with, and outages were excused.
- The machine was less busy for the last two commits, so not all of the fall in the longest wait need be the fixes'.
- The [known limits on time](../../docs/using/fault-model.md) are not aimed at. Nor are the 30 s restart, the stuck lock or
  recovery at scale, which have drills of their own.
