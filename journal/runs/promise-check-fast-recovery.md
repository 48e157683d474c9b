# The promises, checked again after recovery was made fast

Heirs, splitters, runs and manifests came to some 10,000 lines that had had little chaos and no review. A reviewer who wrote none
of the product read them, and the changes that followed, and repeated [the first check](promise-check.md). Reading found no bug.
Chaos found three, all about time. All are fixed, the third at the second attempt, and **[the closing check](#the-closing-check) passed at `4bc3a9f`**, on its fourth try.
No run showed a lost write or a wrong answer.

## Making the drills show that they reach the new paths

Chaos could reach no splitter, since its logs are far under 16 MB, and all its servers split ahead. The simulation never drew the
shipped lease of 50 ms. Neither could say whether any death had fallen in a round of splitting ahead, or in an heir's load.
`b861780` and `8696e14` add [such faults](../decisions/chaos-injection.md#storms), and both drills now print `reached`. No check or limit changed. Two things are
drawn a little less often for it: each other lease (a fifth, where it was a quarter), and in chaos a server that splits ahead.

Two rarer paths have no counter. With an error planted in each, the simulation met a replay that spills at seed 2, and edits that
are fetched only as the replay comes to them at seed 34 (at `48404b2`, from seed 1).

## While the code was still changing

`REFLOAT_JAVA_OPTS=-Xmx1g ./refloat drill chaos --minutes M --json --seed N`, five side by side on fresh seeds, on 32 cores.

| commit, minutes, mean load average | seed | faults | operations completed, rolled back | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|---|
| `661d174`, 9, 171 | 1874692125 | 72 | 753, 297 | 237,301 | over 70 s | **failed** at 380 s: [finding 11](chaos-findings.md#11-a-full-disk-counted-as-a-restart), a full disk |
| | 1900010573 | 153 | 1,157, 409 | 343,910 | 47.2 s | passed |
| | 342718 | 172 | 1,166, 470 | 338,014 | 17.6 s | passed |
| | 467342660 | 174 | 1,329, 496 | 335,955 | 18.5 s | passed |
| | 552699109 | 169 | 919, 347 | 329,169 | 20.3 s | passed |
| `d025c3f` with the new faults, 1.2, 138 | 1350457435 | 31 | 290, 109 | 55,718 | 9.9 s | passed |
| | 477010480 | 37 | 316, 141 | 55,057 | 2.6 s | passed |
| | 495600237 | 39 | 263, 106 | 52,867 | 11.0 s | passed |
| | 808213906 | 25 | 303, 122 | 51,650 | 12.7 s | passed |
| | 821104261 | 33 | 246, 75 | 47,963 | 0.7 s | passed |
| `11cf594`, 4, 99 | 1017355897 | 115 | 994, 381 | 155,189 | 5.6 s | passed |
| | 103054390 | 98 | 970, 297 | 154,695 | 8.7 s | passed |
| | 1427629537 | 110 | 832, 319 | 160,750 | 10.3 s | passed |
| | 1997047127 | 119 | 1,034, 367 | 154,478 | 8.3 s | passed |
| | 548304718 | 105 | 874, 297 | 156,303 | 9.2 s | passed |

At `11cf594` there were 230 recoveries, 51 of them of a wholly unsplit log, and 24 deaths in a round and 21 in a load. The wait of 47 s was not
explained: a run that passes deletes its logs. Builds and tests shared the machine at the time.

`./refloat drill simulation --seed B --seeds 100`, on consecutive fresh seeds:

| commit | first seed | seeds | result |
|---|---|---|---|
| `661d174` | 266598198 | 1,400 | passed |
| `48404b2` | 1610179882 | 1,400 | passed |

`./dev test` ran once, at `661d174`, at the lowest priority and mostly on four cores that builds were using too. **One test failed**,
the minute of chaos (seed 1980736456): after a loss of the whole cluster a shard was away for 70 s. The logs show starvation. The coordinators
needed 12 s to start, and the catalog 43 s to have a leader again, where both usually take a few seconds.

## The closing check

As before: five runs of `--minutes 24` side by side, three odd seeds and two even; 10,000 fresh seeds of the simulation beside them; and a run on
[separate machines](promise-separate-machines.md#a-fourth-timetable-with-second-deaths). Each fix began it again. Every seed was fresh,
but for the two that failed at `fa70730`, which were run once more after the fix.

| commit | mean load average | chaos | simulation, from seed B | separate machines |
|---|---|---|---|---|
| `b8e10b5` | 190 | **1 failed**, 4 stopped after 16 minutes | 264795935: 2,000 passed, the rest stopped | passed |
| `916d632` | 208 | **1 failed**, 4 stopped after 16 minutes | 1068167809: 6,000 passed, the rest stopped | passed |
| `fa70730` | 164 | **2 of 5 failed** | 48446860: 10,000 passed | passed |
| **`4bc3a9f`** | 197 | **all 5 passed** | 513881112: **10,000 passed** | **passed** |

| commit | seed | faults | operations completed, rolled back | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|---|
| `b8e10b5` | 96863799 | 113 | 469, 183 | 230,617 | over 70 s | **failed** at 411 s: finding 12, a channel that never worked again |
| | 384121626, 250345141, 1585891841, 372310422 | 925 | | | 42.7 s | stopped |
| `916d632` | 93138295 | 220 | 719, 274 | 500,957 | 65.2 s | **failed** at 846 s: finding 13, cold gets |
| | 1705263872, 377420877, 346796733, 237103286 | 991 | | | 47.3 s | stopped |
| `fa70730` | 763931925 | 152 | 951, 354 | 398,720 | 69.1 s | **failed** at 658 s: finding 13 |
| | 235428019 | 411 | 2,422, 868 | 889,035 | 54.5 s | **failed**: 57 requests waited over 60 s, and those printed were gets |
| | 1402765596 | 420 | 2,219, 880 | 878,209 | 30.1 s | passed |
| | 1566473462 | 412 | 2,714, 1,049 | 877,159 | 44.5 s | passed |
| | 778610779 | 443 | 2,714, 986 | 886,943 | 32.5 s | passed |
| **`4bc3a9f`** | 763931925, again | 406 | 2,308, 903 | 885,671 | 31.8 s | passed |
| | 235428019, again | 410 | 2,748, 942 | 880,030 | 34.0 s | passed |
| | 1461756415 | 417 | 2,700, 1,061 | 886,496 | 26.4 s | passed |
| | 199454038 | 442 | 2,459, 954 | 889,871 | 23.6 s | passed |
| | 327320436 | 408 | 2,768, 1,039 | 890,738 | 27.1 s | passed |
| | 1085990546, afterwards | 618 | 9,700, 3,211 | 926,788 | 14.7 s | passed |
| | 1325899359, afterwards | 649 | 10,481, 3,349 | 920,007 | 14.3 s | passed |

The findings are in [chaos-findings.md](chaos-findings.md). A stopped run has no verdict, and its history was not checked.

At `fa70730` chaos saw 696 recoveries, 167 of them of a wholly unsplit log. Heirs opened 4,866 runs and fetched 1,775 stretches from splitters. There were 88 deaths
in a round and 68 in a load. The simulation had 241,927 faults and 47 million acknowledged writes: 34,421 recoveries from runs, 24,093 unsplit and
18,606 through splitters, with 4,767 deaths in a round and 5,611 in a load.

The machine was busier than at the last check that passed (127), and chaos now kills more servers. So we cannot say whether finding 13 is new, or was there
before and is only met more often. The first two tries also had planted bugs running beside them, and the first had the project's tests.

### The try that passed

The machine was busier than when it last failed, with builds at the lowest priority beside it, and the longest wait fell from 69 s to 34. The five runs saw 793 recoveries,
178 of them of a wholly unsplit log, with 5,662 runs opened and 2,127 stretches fetched, and 107 deaths in a round and 68 in a load. The simulation had
243,675 faults and 47 million acknowledged writes: 33,614 recoveries from runs, 23,899 unsplit and 18,470 through splitters, with 4,714 deaths in a round and 5,560 in a load.

To make two hours on fresh seeds, two more runs followed the five, under `nice -n 10`. Other development work shared the machine, at a mean load average of 103.

A seed of chaos does not fix its schedule, since what is drawn depends on timing. So the two old seeds are no replay of their failures: the regression test is
`ReadBacklogTest`. Waits of 20 to 30 s are still common on so busy a machine, and we did not work out what they are spent on.

The fix was also read, and no bug was found. The lease is still confirmed after the last of a batch's reads. A read that gives up as too large
does not fail others that wait for the same block, and a large row cannot be put off for ever by small ones. No fault test was loosened with it.

## Fault tests that were changed

| change | verdict |
|---|---|
| `c02cd80`, the coordinator's tests under both designs | As strict, and more: nothing was removed. Tests that name no design moved to the one that ships |
| `0235103`, ambushes on heirs and splitters | Stricter: more faults, the same checks |
| `605aedf`, the storage drill reads through locators | Stricter: every earlier read is still made |
| `6de5625` and `3112a92`, a deleted name that an unanswered call brings back | The first alone was weaker. With the second, such a name must be an empty log or the rival's file, which is what the contract allows |
| `3adbfbf`, the false commit returns a locator | As strict: the same lie, in the new type |
| `47b010b`, a load that was never sent | Stricter: it only adds a condition |
| `d65c16d`, a batch of 400 rows where there were 100 | As strict: the same limits. The batch must outlast its caller or the test fails, and one of 100 no longer did |
| `361e936`, the server's tests keep a lease of 200 ms | As strict, but it left the shipped 50 ms to the real clusters. The simulation now draws it |
| `41fc44f` and `e0d2c5f`, fewer reads of a file | As strict: each count is still exact |
| `5ef8d00`, a flush that cannot read its file back | As strict: a flush no longer makes that call. The same fault, and a refused read, must now lose nothing |
| the removal of design A | Each fault test that went with it has a twin for heirs. One had been loosened, from exactly 16 reads at once to more than one, and is exact again |
| the sweep's test, ported from design A | As strict: a stray file of a round stands in for a stray output of a split |
| `e7e326d`, an assertion dropped from `LayoutTest` | No fault test. It follows a change of setting that was meant |
| `db2a3b7`, faster JVMs for the two servers that `twentieth` fills | No check changed, and both are lost in the fault |

A second reviewer, who wrote none of these either, read the first one's own changes:

| change | verdict |
|---|---|
| `b861780`, the simulation's aimed deaths and its lease of 50 ms | As strict: no check, limit or excuse changed. Up to four faults a seed are added, and each takes the place of one draw of a storage error. Each other lease is drawn a fifth less often |
| `8696e14`, chaos's aimed deaths, a server that does not split ahead, and a short tail of 16 KB | As strict: no check, limit or excuse changed. But the new faults are not wholly "on top", as its message says: they take time in the same loop, and count among the four at once. At a like load the other faults are no fewer, about 350 a run at `fa70730` against 340 at `9bfd9ec`. An heir that reads a longer tail by itself, as shipped up to 16 MB, is now met mostly in the simulation and in `rack-loss` |
| `c59ff90`, the only change to `StorageBench` since `980cd63` | No fault test: it has no fault and no check. Every earlier measurement is made as before, and processor time is read outside the timed part |

The first two give an old seed other faults than it had.
