# One exception would have stopped the coordinator's tick for good

Id: none (the end of the hunt's notes on the coordinator). Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** It was found by reading, and nothing is known to trigger it. The active coordinator looks for silent servers and unplaced shards in a
*tick*, which scheduled the next tick as its last act. The engine survives work that throws before it has recorded anything. So after one such exception the
coordinator would stay active, and never evict anybody again.

**Fix.** The tick schedules the next one first.

**Test.** `BusyCoreTest.aTickThatThrowsIsFollowedByAnother` makes the clock throw once within a tick, and then silences a server. Before the fix the server was never recovered.

**Cost.** None. An exception that came in *every* tick would still keep the rest of the tick from running, and would be logged each time.

## Attempts to break it

An independent reviewer read the change, and found nothing.
