# Elections on a starved machine

[A failed run of chaos](promise-check-scale.md#what-is-known-of-the-three-failures) lost up to 39 s while the catalog elected one leader after another.
Its election timeout was fixed at 250 to 450 ms. Ratis uses that one figure three times: a follower gives up on its leader after it, a leader
steps down if no majority has answered within it, and a candidate waits no longer for its votes. So once a round trip takes half a second, no election can end.

## Making it repeat

`./refloat bench catalog --starve N` pins five members to one core, together with N busy loops, and commits one file after another for 45 s.
With 80 loops, the old code went through 167 terms and took 293 s over its first commit. `CatalogGroupTest` has the same fault without needing a busy machine: it holds back every
reply for 600 ms.

## What we could do

- **A longer fixed timeout** makes every real failover slower, and there is always a slower machine.
- **A network thread for Raft alone** had [helped once](catalog-among-600.md), when the leader's heartbeats waited behind its clients. It cannot help when the
  whole process gets no processor, which is this case. Not built.
- **Doubling the timeout after each short term** cannot tell a starved group from one whose leaders are really being killed. A rolling restart would slow each
  failover after the first. Not built.
- **Following the delays that are really seen**, as TCP does, can tell them apart, since a dead peer sends nothing late. We built this (`ElectionTimeout`).

A member notes how long it went without hearing those whom it needs: its leader, or as a leader or candidate, half of the others. The timeout becomes four times
the part of that wait which a heartbeat does not explain. One stall at most doubles it, it never passes 3 s, and it halves every 15 s. A vote that comes after
its election has been given up counts too, which is how the next election learns to wait. Heartbeats stay at 125 ms.

Ratis reads its timeouts anew at each use but offers no way to change them, so `RaftTuning` replaces two of its fields by reflection. If a later Ratis renames them, every
member fails to start and every test of the catalog says so. The alternative was to run elections ourselves, beside Ratis's.

## Figures

Each line is one run, on a machine that others were using.

| busy loops | code | new terms | commits | longest commit |
|---|---|---|---|---|
| 30 | before | 7 | 102 | 5.9 s |
| 30 | after | 0 | 95 | 1.8 s |
| 30 | after, with a small earlier difference in what a follower counts | 3 | 95 | 7.7 s |
| 80 | before | 167 | 1 | 293 s |
| 80 | after | 0 | 13 | 27 s |
| 80 | after, with that difference | 4 | 8 | 30 s |

A few elections can remain when starvation begins suddenly, since the timeout needs a stall for each doubling. The 27 s passed without any election. Each member then has about a
hundredth of a core, and we did not find out where that time went.

On a healthy machine, `./refloat bench catalog --files 2000` freezes five leaders in a row, and wakes each as soon as it is replaced. The time until the next commit was 0.50 to 0.88 s before
(median 0.62, ten failovers) and 0.40 to 1.54 s after (median 0.73, ten). The first failover of a run was no slower (0.40 and 0.49 s, against 0.63 and 0.50). Later ones are a little slower, probably because
a leader that wakes after half a second looks just like a starved one.

**Our first version was wrong about this.** It counted every late message. The woken leader's late replies then doubled everybody's timeout at each failover, and the five took 0.7, 1.1,
2.5, 1.8 and 2.1 s. Hence the rule that only a wait for a majority counts.
