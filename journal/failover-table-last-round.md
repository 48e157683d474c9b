# The failover table after the last round's fixes

**Only 36 of the 91 cases were run**, with seed 1218821852, one at a time on three cores of a busy machine. [The drill](drill-failover.md) allows a wait of 10 s. No healthy server was evicted, and no answer was wrong.

| role | cases | longest wait | code |
|---|---|---|---|
| coordinator | 15 | 9.0 s, with a slow processor | a first form of [the fix for K24](bug-slow-coordinator-was-not-replaced.md) |
| rack | 11 | **16.5 s with a slow processor, which failed**; otherwise 9.1 s | the same |
| most-servers | 4 | 6.4 s | its final form |
| every-standby | 6 | 5.9 s | its final form |

The roles `server`, `standby`, `catalog-leader` and `file-node` were not run in this way.

**The failure.** The slow coordinator spent 6 s on a fence, and was replaced only when it fell silent. Its successor's detector started from nothing, and needed 8 s more to evict the rack's slow server.
The first form of the fix took some 6 s to notice a slow coordinator, and had not acted. The final form takes under 4 s. With it the rack's case took 8.3 s in one run, and the coordinator's 9.0 and 4.5 s in two. That leaves little slack.

**A first attempt failed throughout**, on the code from before these fixes. It ran two cases at once beside builds on the same three cores, where the drill asks for two cores for each case.
We stopped it after ten cases of the role `server`, all of which had waits of 10.6 to 49 s; in one, 594 requests failed. We put that down to starvation, and have not shown it by running those ten again.
