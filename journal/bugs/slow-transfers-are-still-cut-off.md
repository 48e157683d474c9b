# Large values on slow links are still cut off

Id: CN9. Status: open.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

Four clients, each on its own link of 10 Mbit/s, kept reading a value of 10 MB from a server with a heap of 512 MB. Three timed out. A lone put of 10 MB at 2 Mbit/s timed out too.

## Cause, and what a fix needs

`PendingCall.awaitReading` drops a reply after 5 s if another connection waits for memory, even while it is leaving at full speed. `HeldBytes.DEADLINE` resets any message after 30 s. Both should go by progress, without letting a caller that only drips keep its memory. That has not been tried, and there is no test yet.
