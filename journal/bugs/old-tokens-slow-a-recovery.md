# Old idempotency tokens make a recovery take minutes

Ids: HE1. Status: open.

Found by: an independent test of heirs at `4aec7cd4`.

## How it showed

A server had 560 flushed shards, each of whose last files was written after 330,000 writes with tokens. It was killed. Its idle heir, with two processors, opened about six a second, and 164 were offline after 71 s. An empty table waited 65 s behind them. Without tokens all were back in 7 s.

## Cause

Each file carries its shard's whole dedup table, with up to 8 MB of tokens. `DedupLoader.restore` absorbs all of it before the shard serves, whatever its age, in about 0.3 s. `ShardOpener.workOf` judges an open by its bytes of log, so these pass for brief ones and take all of those turns.

## A cure, not yet tried

Keep the newest stamp in the file's footer, and take only the horizon from a table that is too old. Count a checkpoint's size in choosing an open's turn.

Test: `UnchargedMemoryTest` finds that an heir rebuilds every token of a month ago. It is expected to fail.
