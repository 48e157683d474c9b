# Tries with a fixed time never ended on slow disks and links

Id: SR2, SR3, ST5, ST15. Status: fixed.

Found by: independent tests of the file service and of slow disks and links, at `67bf8071`.

## How it showed

In each case no log was ever fenced, though everything that is needed was in reach.

| id | fault | the fixed time |
|---|---|---|
| SR2 | One rack dies while another is 700 ms away | 300 ms for the ping before a fetch |
| SR3 | The catalog's syncs take 2.8 s | 3 s for a change |
| ST5 | Restarted nodes need 60 ms for a read | 3 s to read a whole copy |
| ST15 | The longest copy's disk needs 4 s for a call | 3 s for each read of a fetch |

## The cause

Each try got the same time, and its work was then thrown away.

## The fix

`RetryPatience` states one rule. A late try is kept while its repeat runs, or else the next try gets longer, and whoever does the work keeps it.

- A call to the catalog is repeated every 3 s as before, but an earlier try can still answer. A late heartbeat is repeated every half second, so a far node stays alive.
- A repeated survey, salvage or urgent fetch joins the one under way, or gets its late result (`SharedWork`).
- A fetch keeps a late source while it asks the next. A sealer with no witness to fall back on waits 30 s for it, and tries far, full and retiring nodes too.
- A writer whose copies are all silent doubles its wait before the next move, and the making of a segment doubles its time.

To double a shared limit after each timeout was rejected for calls, since a lost message or a healed cut would then cost the longest limit. No rule of sealing has changed: ST15 waits for the slow copy, and does not cut it off.

## The tests

`HinderedFenceTest` has SR2, ST5 and ST15, and `CatalogGroupTest.aChangeThatTakesLongerThanOneTryIsAnswered` has SR3. Those were seen to fail without the fix. The first also sweeps syncs of up to 4 s, reads of up to 0.5 s and links of up to 0.45 s.

## What it cost

A seal whose only source hangs now takes up to 30 s to fail, unless that node is found dead first. A copy that rots just after a slow survey is believed for 10 s more than the survey took.
