# Two wrong verdicts of the independent check of the promises

[That check](promise-check-version-8.md) records clients' requests on real processes, and judges the record. Twice its verdict needed explaining. All runs here are at `3267f43f`, on four busy cores.

## A suspected loss was the judge's mistake

In the scenario `rows-impatient`, callers give up on some writes of a batch after 300 ms. At the seeds 367203761 and 397817148 the judge found 8 and 7 rows whose answers no order explained, and called ten promises broken each time.

For each row the judge searches for an order of all requests. To save work it takes a step that changes nothing as soon as it fits, and never tries it later. That is sound for a read. It counted a write whose condition was not met as such a step too.
But in a batch that step has an effect on the search: once it is taken, the write before it may no longer happen. If that write's outcome is unknown, the judge had thus decided that it never happened, and any read that showed it was blamed.

All 15 rows have this pattern. In one of them:

| request | sent, s | back, s | outcome |
|---|---|---|---|
| 623, a put | 21.012 | 21.313 | given up, so unknown |
| 624, behind it in the batch | 21.012 | 29.566 | condition not met |
| 2518, a get | 29.471 | 29.950 | shows 623 |

The order 623, 624, 2518 explains these, and the judge never tried it.

In a copy of the judge, such a step is free only once the write before it has been taken. Until then it is one of the choices. What makes an order valid is unchanged, so the copy accepts no record that lacks one.
The first records cannot be judged again, since they do not keep the digests of scans. So we ran both seeds anew, and gave each record to both judges.

| run | the old judge | the mended judge |
|---|---|---|
| seed 367203761: 17,072 acknowledged writes, 553 unknown, 39 faults | ten promises broken | all held |
| seed 397817148: 13,501 acknowledged, 985 unknown, 26 faults | seven promises broken | all held |
| `rows-self-test` | | caught all 35 planted violations. One is new, and has this pattern with a wrong answer |

The tester who met this had proposed the same cause. The product needed no change.

## A planted violation that was none

At seed 634731216, `self-test` had missed "a swap fails while its value stands". The plant turns a get into a failed swap of the value that it saw. It took any get that was sent after the value's put had *returned*.

The miss repeated at that seed. The put had returned with a timeout, as 652 puts to that table did. It could so have landed after the swap, and the judge was right to pass the record.
With a get whose put was acknowledged, all 41 plants were caught.
