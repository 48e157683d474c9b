# A pause of the catalog unseated its leader

Id: A5. Status: fixed.

Found by: an independent review.

## How it showed

A lone member held eight elections in eight pauses of 1.7 s. Three members that paused together, as on one host or a starved machine, held twenty in twenty. Nobody had failed, and each election holds up every fence and restarts repair's survey.

## The two causes

1. We had lowered Ratis's `leaderStepDownWaitTime` to 1 s, so that a deposed leader soon stands again. Ratis also takes that for the pause after which a leader resigns. The review's patch separates the two uses. It cured the lone member, and changed nothing for three.
2. A leader steps down when most followers have not answered for the longest election timeout. After a pause that is always so, and the thread that checks wakes before any heartbeat can be answered.
   Ratis's followers discount a sleep that took too long, but its leader does not.

## Options for the second

| option | verdict |
|---|---|
| Never step down for lack of answers | It is safe, since each read is confirmed by a majority. But a leader that is cut off would hold its callers' writes for ever |
| Have the senders mark their followers as fresh after a pause | It races with the thread that checks |
| **Add the pause to the timeout, for one timeout after it** | Chosen. Ratis asks for the timeout as it checks, so whichever thread wakes first notices the pause (`OwnPauses`) |

Followers' timeouts are as before, so a leader that pauses alone is replaced as quickly, and learns of the new term from its first heartbeat. A pause of over 12 s still costs an election.

`PausedCatalogTest` stops a process with one or three members. With only the first cure, the case of three failed.

[K25](starved-catalog-commits-nothing.md) stays open: members that always take 6 s to answer still elect nobody.
