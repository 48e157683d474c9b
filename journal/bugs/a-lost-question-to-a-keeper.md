# A lost question to a keeper of lengths

Id: TK1. Status: fixed.

Found by: a second reading of an eased limit in the file service's simulation.

## The problem

A seal with no witness [asks every keeper of lengths](two-old-disks-look-like-a-shorter-log.md#keepers-while-the-catalog-is-down), and gives each a call's time, 3 s. It asked only once.
If that question was lost, it waited the whole 3 s, though the keeper had long been back, and then sealed without its word.

With two old disks, the third copy away, and a lone keeper that the catalog could not hear, a log of six acknowledged entries was so sealed at five. The keeper had been in reach for the last 0.6 s of the wait.
That is past the one bad disk that is promised, but it is what keepers are for. The code before [the shared rounds](../decisions/catalog-successor.md#one-recall) also asked only once.

## The cure

When no answer has come for a sixth of a call's time, `LengthRecall` asks the silent again. Answers that keep coming cause no further call, so a busy fleet is not asked twice.
Only an answer to a later question counts, since a refusal of it must not end the wait for the first.

`UnrecordedLengthsTest` has two cases that failed before. One is the short seal. In the other a keeper is back after 1 s, and the fence took 3.57 s where it now takes under 1.5.

## The limit of 3 s

The simulation allowed a fence 3 s under any single fault. A seed took 3.015 s, and `8e4f64fe` allowed *every* fence a call's time more, from a total restart until the catalog had ended its survey.

**The old limit is wrong in one state.** If a log's copies have all restarted, and a keeper falls silent as its fence begins, the wait alone takes 3 s. The manual promises no time for a fence, but it does promise that a length which a disk in reach was told is not lost.

| way to keep the limit | verdict |
|---|---|
| Wait less | No. It trades an acknowledged write for time, and a test now has a keeper that is away for 2.4 s |
| Do not wait once all three copies have answered | No. One power cut can shorten all three, if their disks ignore syncs |
| Do not wait for one keeper when the others have answered | No. It can be the only one that was up when the length was spread |
| Count from when the keeper fell silent | No help when the fault and the fence begin together |
| Have repair seal sooner after a restart | No. It would seal with fewer nodes back, and would pass only because the simulation rests for a second between faults |
| **Ask again** | Built. The wait ends with the silence, though not before it |

So the limit is 3 s again, with one excuse. It is for a log that had an open segment whose nodes had all restarted when a silent fault began. `CopyAudit` tells that from the processes, and does not ask the catalog's survey.
The excuse is the time for which fence and fault overlapped, and at most a call's. `MaskedWaitsTest` checks both edges.

| seeds that cut all power before every two silent faults | fences judged | that had any excuse | over 3 s | over their limit |
|---|---|---|---|---|
| 60, asking once | 4,624 | 25 | 0 | 0 |
| 120, asking again | 9,045 | 24 | 0 | 0 |
| 16, judged from 1 s after the restart in place of 4 or 5, asking once | 1,830 | 132 | 4, up to 4.3 s | 0 |
| the same, asking again | 1,824 | 105 | 0 | 0 |

## Not explained

The same seed was once seen to take 3.014 s and fail under the eased limit. It did not at any of four commits that we tried, so that run was never traced.
Our guess is that the eased limit went by the moment at which a fence *ended*. Repair could seal the log and end its survey while a fence still waited for a lost question. The new limit has no such moment, and the fence would now ask again.
