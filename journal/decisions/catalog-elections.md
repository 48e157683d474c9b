# Elections on a starved machine

[A failed run of chaos](../runs/promise-check-scale.md#what-is-known-of-the-three-failures) lost up to 39 s while the catalog elected one leader after another.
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

A member notes how long it went without hearing those whom it needs as a leader or candidate, which is half of the others. The timeout becomes four times
the part of that wait which a heartbeat does not explain. One stall at most doubles it, it never passes 3 s, and it halves every 15 s. A vote that comes after
its election has been given up counts too, which is how the next election learns to wait. Heartbeats stay at 125 ms.

Ratis reads its timeouts anew at each use but offers no way to change them, so `RaftTuning` replaces two of its fields by reflection. If a later Ratis renames them, every
member fails to start and every test of the catalog says so. The alternative was to run elections ourselves, beside Ratis's.

## Figures

The runs are from several versions of the rule, on a machine that others were using.

| busy loops | code | runs | new terms | commits in 45 s | longest commit |
|---|---|---|---|---|---|
| 30 | before | 1 | 7 | 102 | 5.9 s |
| 30 | after | 5 | 0, and once 3 | 88 to 100 | 1.5 to 2.0 s, and once 7.7 |
| 80 | before | 1 | 167 | 1 | 293 s |
| 80 | after | 6 | 0 to 4 | 3 to 13 | 27 to 37 s |

A few elections can remain when starvation begins suddenly, since the timeout needs a stall for each doubling. The 27 s also pass in runs without any election. Each thread then has about a
hundredth of a core, and we did not find out where that time goes. The table has only runs without the search that the last section describes.

On a healthy machine, `./refloat bench catalog` freezes five leaders in a row, and wakes each as soon as it is replaced. Until the next commit it took 0.50 to 0.88 s before
(median 0.62, twenty failovers) and takes 0.36 to 0.98 s now (median 0.68, twenty).

**It took four versions to get there**, since a leader that wakes after half a second looks much like a starved one. The first counted every late message, and five failovers took 0.7, 1.1, 2.5, 1.8 and 2.1 s.
Hence the rule that only a wait for a majority counts. Some still took 1.2 to 3.4 s. A trace of every rise showed two more causes: votes that a woken member sent for an election long decided, and replies
that had waited in the socket of the frozen leader itself. So a vote counts only until its candidate has led, and a leader believes a delay only when the next reply shows that it still leads.

**The fourth version broke another promise.** Followers also learnt from their leader's late heartbeats. `drill failover --only catalog-leader/slow-processor` stops the leader alone for 450 ms of every 500, and in
one run of five its followers learnt to put up with that, and a request waited 33 s. Followers now learn nothing from their leader. They stand for election, and the time that their votes take shows whether the others are slow
too. The figures above are from before this change. After it, one run with 30 loops had no new term and a longest commit of 1.2 s, and one with 80 loops had four terms and **69 s**. We accepted that, since one slow machine is far
likelier than five that each get a hundredth of a core.

## The search for another way

Meanwhile connections had learnt to [look for another way](relay.md) to a peer that is silent for a second. With that, none of four runs with 80 loops got a commit within a minute (the one that we let finish took 244 s),
and one of two with 30 loops waited 44 s. With the search disabled, two runs of two were as before. Each search costs the slow peer up to four handshakes. In a trial, a search waited longer for a peer that had lately been slow and had
then answered, and two runs with 80 loops took 27 and 28 s. [The relay's own page](relay.md) says what became of the search.
