# A client whose clock was far behind had its outcomes forgotten early

Id: X8. Status: fixed.

Found by: the independent hunt at `0c425d1a`, by reading.

A shard remembers the outcome of each change, so that a retry gets the same answer. It forgets an outcome once the change's *stamp*, which is roughly its client's time, is 30 minutes old.

**How it showed.** If a client's clock was over 30 minutes behind the others', its outcomes were old at once, and went at the next checkpoint. A write whose reply was lost just then ended as unknown. Nothing was applied twice.

**Fix.** The shard notes how far each client's stamps were behind the newest when it last wrote, and keeps its outcomes longer by as much.

**Test.** `DedupTableTest.aClientWhoseClockIsFarBehindIsRememberedForAsLongAsOthers` was seen to fail without the fix.

**Cost.** Eight bytes for each client. No format changed, so the note does not survive a move of the shard until the client writes again. Nor is there one if nobody else had written for half an hour.
Such a client can therefore still be told that an outcome is unknown, only more rarely.
