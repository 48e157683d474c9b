# The failover table after the last round's fixes

All 91 cases were run, in two parts, one at a time on three cores of a busy machine. [The drill](../decisions/drill-failover.md) allows a wait of 10 s. No healthy server was evicted, and no answer was wrong.

| role | cases | longest wait | code |
|---|---|---|---|
| coordinator | 15 | 9.0 s, with a slow processor | a first form of [the fix for K24](../bugs/slow-coordinator-was-not-replaced.md) |
| rack | 11 | **16.5 s with a slow processor, which failed**; otherwise 9.1 s | the same |
| most-servers | 4 | 6.4 s | its final form |
| every-standby | 6 | 5.9 s | its final form |

Those had seed 1218821852. The other 55 had seed 883679244, at `00e88512`, and all passed:

| role | cases | longest wait |
|---|---|---|
| server | 16 | 7.2 s, with a slow processor |
| standby | 8 | 6.9 s |
| catalog-leader | 15 | 7.9 s |
| file-node | 16 | 9.0 s |

**The failure.** The slow coordinator spent 6 s on a fence, and was replaced only when it fell silent. Its successor's detector started from nothing, and needed 8 s more to evict the rack's slow server.
The first form of the fix took some 6 s to notice a slow coordinator, and had not acted. The final form takes under 4 s. With it the rack's case took 8.3 s in one run, and the coordinator's 9.0 and 4.5 s in two. That leaves little slack.

**A first attempt failed throughout**, on the code from before these fixes. It ran two cases at once beside builds on the same three cores, where the drill asks for two cores for each case.
We stopped it after ten cases of the role `server`, all of which had waits of 10.6 to 49 s; in one, 594 requests failed. We put that down to starvation. With three cores to itself, the role `server` passed, as above, though on later code.
