# A fence waited out two faults in a row

Id: SD11. Status: open. Nothing was lost.

Of 400 fresh seeds of the file service, 160226 failed: two fences of one log took 7.5 s, under faults that should be masked.

| virtual seconds | what happened |
|---|---|
| until 5.4 | The disk of one file node fails its writes |
| 6.4 to 9.8 | A second file node has no power, nor have two members of the catalog |
| 7.0 | The fences begin. They mark the log within 2 ms, and then wait to seal two segments |
| 10.8 to 13.6 | The first node is cut off |
| 14.6 | The fences end |

Another log's fences took 0.85 s in the same power loss. We guess that the writer had left the failing disk for a segment of two copies, as in [F3](log-on-two-copies-needs-both.md), and that the seal needed first one node and then the other.
That was not traced, and no cure was tried. We also do not know whether older builds had it.

    ./refloat drill simulation --file-service --seed 160226 --seeds 1 --log seed.log

Its expected failure in `FileServiceRunTest` is that seed, so a change of the schedule can hide it.

[Seed 171076](../runs/seeds-after-the-fixes-to-storage.md#171076-a-fence-waited-for-a-rack-to-return) is like it, with a pause of one rack and then a cut of another.
