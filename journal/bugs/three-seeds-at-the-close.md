# Three seeds of the store failed at the close

Ids: SD8, SD9. Status: open.

Found by: the developers, in [1,000 fresh seeds](../runs/last-closing-runs.md) at `05d086c6`. There was no time left to try a fix. Neither has been shown on real processes, and we do not know which commit brought them.

## SD8: timestamps over 20 s ahead

The seeds 920040 and 920366 of the run with stopped clocks have the same faults. One coordinator's machine is suspended for about 23 s, while the store's processes on the others are paused. They resume at the same instant.
The other coordinator then steps the time by that long, to most wall clocks, and a timestamp on its machine is ahead by as much.

Our guess from the logs is that the time counts twice: the step makes up for the clock that stood still, though this machine's had run on.

Tests: the two marked seeds of `StoppedClocksRunTest`.

## SD9: a shard was not where it had been moved

In the seed 920289 a move to one server completed, and 0.2 s later the shard was on another. The judge found no order of operations that explains this.
Just after the move, the coordinator chose that server for trying a quarantined shard, which probably sent its other shards away. If so, either quarantine should spare it, or the judge lacks that case.

Test: the marked seed of `FileRunTest`.

A change that shifts these seeds' schedules will make the three tests pass without curing anything. Write directed ones before taking the marks away.
