# Finding who is slow

**The problem.** Sixteen scans that returned nothing made a dashboard ten times slower, and no log or metric named them, their table or their caller (W5).

| question | chosen | not chosen |
|---|---|---|
| Who exports a table's load? | The active coordinator, from the rates that heartbeats already bring. `LoadRanking` adds them up as they come | Every server: 600 series for each table. Adding up at each question: 240,000 shards on the core's thread |
| A series for each shard? | The 100 busiest. `shard list` and the console have all | All: ids change with every split, and Prometheus keeps each series |
| How does the console sort 240,000 shards? | Each call ranks the next 4,000, and the console keeps the best | An index for each order, which every recovery would have to keep up |
| Which slow calls are logged in a flood? | Ten in ten seconds, and any that examined twice as much as those before | The first ten only: victims outnumber the culprit, and end sooner |

At first each line was written at once, on the network's thread. On separate machines an heir then wrote some 25 in the middle of a blackout, in cold code. Now they are written a second later on another thread, and calls held for an opening get none.

A call's time runs from its admission until its last part has been sent, so it includes queues, the log, and a caller that is slow to read.
Cells are counted as moves of cursors, in the try that was answered. The reads of a write's condition are not counted. Nothing here was timed at 240,000 shards.
