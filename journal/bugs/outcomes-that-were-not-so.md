# Operations completed when they should not have, or gave the wrong reason

Id: PC17, OP14, N50, CL16. Status: fixed.

Found by: independent tests of procedures, of the operator's tools and of the client at `67bf8071`.

| | how it showed | cause | fix |
|---|---|---|---|
| PC17 | Drains of the last two servers both completed | Each checked in one step and acted in the next, under different locks | The step that acts checks again. So does each slice of a large table's creation, which had the same gap |
| OP14 | Splits completed with no server alive | A shard that was found closed counted as having had its try, so that [the locks came free](operations-that-never-ended.md) | Past its commit an operation waits while no server lives, and otherwise for 20 s. If it then ends with shards offline, its description says how many |
| CL16 | After a lost answer, `ALREADY_EXISTS` became `ROLLED_BACK` | A refusal is recorded as a rollback, without its kind | The reason begins with the kind, from which each copy of the request is answered |

Waiting for the shards without any limit was rejected, since one that cannot open would keep out the drop that cures it.

**Tests.** Both cases of `OperationOutcomesTest` failed before. A first test of PC17 sent two drains to a paused coordinator twenty times, and passed without the fix.
`RivalOperationsTest` submits them in one record.

**Cost.** An operation whose new shard cannot open keeps its locks 20 s longer.
