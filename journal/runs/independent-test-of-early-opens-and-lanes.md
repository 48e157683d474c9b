# An independent test of early opens, outlines, waves and lanes

A tester who wrote none of the code tried to get a lost write, a stale read or a shard that stays offline out of [early opens](../decisions/opening-before-the-command.md), [outlines](../decisions/file-outlines.md), [merged runs](../decisions/reading-many-runs.md), [waves](../decisions/recovery-waves.md) and [lanes](../decisions/lanes.md).
No write was lost, and no read was stale. The runs had four cores of a machine with a load of 70 to 180, so their times mean nothing.

## What broke

[A list of outlines had no checksum, and an heir waited for one that it did not need](../bugs/outlines-were-trusted-and-waited-for.md). Both were found by reading, and are fixed.

## The main seeds hardly test an early open

An early open is safe only because a command with other sources cancels it. We counted how often that happens. In some seven minutes of fresh main seeds, on under half a core, 30 early opens were granted and none was cancelled.
Their faults seldom let a suspect go on writing and then lose it within two seconds.

`WaveringRacksTest` does just that. It silences a rack for 80 to 400 ms under writes, reads, splits, merges and moves, lets it go on, and mostly kills or silences it again within a second. A rack may hold the active coordinator.
Each wave is also given to its relay a second time, 20 ms to 20 s later, as a paused relay would pass it on.

| | seeds | early opens granted | cancelled by a command | result |
|---|---|---|---|---|
| as built | 30 | 459 | 381 | no promise broken, and no shard offline |
| with `hasSourcesOf` always true | 2 | 23 | 0 | the second seed lost an acknowledged write |

A throwaway variant had heaps of 32 MB, disks that filled in a third of the rounds between the suspicion and the command, and a third of its clusters at version 10. Its 18 seeds granted 230 early opens and cancelled 177.
The judge's only complaint, in 17 of them, was of failed requests. It had not been told that disks may be full. Those that it listed were all `STORAGE_FULL`, and it only counted the rest.

CI runs two seeds. `-Drefloat.seed` and `-Drefloat.seeds` choose others.

## Real processes, all with TLS

These ran `79fbb69e7`, the last with the two fixes. The first three had a build that relays from one server a rack, since no cluster that fits here has six.

| run | acknowledged writes | result |
|---|---|---|
| `zombie --pause 0s`, which wakes a server as its log is fenced | 92,814 | no violation |
| `rack-loss --shape tiny --data-mb 2 --losses 3` | 384,799 | no violation |
| `rack-loss --shape small --log-mb 4 --losses 2`, with three servers a rack | 318,555 | no violation. We did not count how many waves got through, and how many calls were then made directly |
| `witness` for 190 s, while the nodes' certificate was renewed and the old one expired | 40,664 | no violation, and no server evicted |

In the last, a server's connections outlived gRPC's limit of 120 s on a handshake. Its other connections were replaced in the minute before the expiry, and some twenty, which we take for its lanes, were all cut at the expiry itself.
Operations went on through that second. The run's longest outage was 2.6 s, and we did not find out when it was.

## Suspicions that were wrong

- **A late open after a failed one.** A server does begin a failed open afresh. But the coordinator closes an epoch before it gives the shard to another, and a closed epoch never opens.
- **A confirmation taken for another's.** Answers on a lane are matched only by their order. But whatever could drop a question or an answer closes the connection on that very thread.
- **A merged run under an old run's name in the cache.** A merger always spans more edits than any of its parts, and those are its name.
- **A first seek beyond a file's range**, which now seems to go back to the range's start. A line above it has returned by then.
- **A stale locator in an outline.** A segment's id is never used again, so it costs a lookup.

## Not tried

HDFS, nodes of an older build, giving up a file of a shard that was opened from outlines, and a suspended machine on real lanes.
