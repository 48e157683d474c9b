# `twentieth` with quick verdicts: half the blackout, all of it from detection

`eca08f7b` (old) and `779b84dc` (new) ran `./refloat drill rack-loss --shape twentieth --json` alternately, on a fresh virtual machine with 32 otherwise idle cores.
The new table has a limit on age and the old has none, and the new probe has clients of its own. All six runs passed their check, with 800 orphaned shards and no healthy server evicted.

| run | seed | from the fault, s | detect, fence, split, open, client | backlog absorbed, s | bystanders' p99; longest, ms | p99 before, ms | waited for the host, s |
|---|---|---|---|---|---|---|---|
| old 1 | 481831755 | 8.40 | 3.79, 0.75, 0.69, 1.83, 1.35 | 9.41 | 1,887; 3,202 | 733 | 2,512 |
| new 1 | 1712424311 | 3.69 | 0.20, 0.60, 0.82, 0.91, 1.17 | 4.73 | 1,165; 1,833 | 787 | 1,406 |
| old 2 | 1823545699 | 3.56 | 1.95, 0.09, 0.43, 0.45, 0.63 | 3.67 | 401; 924 | 180 | 43 |
| new 2 | 851259678 | 1.85 | 0.20, 0.30, 0.57, 0.75, 0.02 | 2.24 | 736; 1,181 | 234 | 1 |
| old 3 | 827274964 | 3.14 | 1.81, 0.07, 0.35, 0.32, 0.59 | 3.25 | 362; 750 | 148 | 1 |
| new 3 | 1460566615 | 1.70 | 0.22, 0.33, 0.34, 0.60, 0.22 | 2.17 | 656; 931 | 243 | 1 |

The host starved the first pair. The verdict came in 0.2 s even then, where the old rule stretched to 3.8 s. The new build's clients waited at most 3.78, 2.06 and 1.77 s.

## What the two quiet pairs say

- **The target of 0.5 s is missed**, and so is the limit of 1 s.
- **Nothing was gained after detection**: 1.65 and 1.49 s, against 1.60 and 1.33. Held requests, batched fences and reading ahead each gained on small shapes, but their sum does not show here.
- **The fence takes four times as long**, 0.3 s against 0.08. We have not traced that. One guess is that it used to come after the survivors had left the lost rack's copies, and now competes with that and with the heirs' reading ahead.
- **Bystanders are worse off**, at a p99 of 0.7 s against 0.4, and the p99 before the fault is 30 to 65% higher. A whole run takes 2 to 5% more processor time, so the new request path has freed no cores at this load.

| seconds from the fault until the last | new 2 | new 3 | floor, estimated |
|---|---|---|---|
| server is declared dead | 0.20 | 0.22 | 0.20 |
| log is fenced | 0.50 | 0.55 | 0.21 |
| heir has its command | 0.73 | 0.62 | 0.22 |
| heir has read the logs | 1.07 | 0.88 | 0.22 |
| heir has opened its shards | 1.20 | 1.32 | 0.23 |
| shard is back | 1.85 | 1.70 | 0.25 |

No step dominates. Each takes a tenth of a second or more for milliseconds of work, which fits cold code on busy processors. A profile of that second should come before another mechanism.
