# Idempotency tokens made a shard refuse new writes

Id: BR2. Status: fixed.

Found by: an independent test of the fixes at `67a9cd19`.

**How it showed.** Of one batch of 40,000 entries with tokens and one `start_time`, a server with 256 MB stored 11,797. The rest got `UNAVAILABLE` at every attempt. After 50,000 tokens from a clock 55 s ahead, other callers' fresh tokens were refused for 45 to 55 s. No confirmed write is lost. Without a `start_time`, the batch is applied twice if it is sent twice, as the manual allows.

**Cause.** Each token is a client of its own in `DedupTable`, and took 320 bytes. To make room, that forgets whole stamps and raises its horizon, here to the present or beyond. It cannot tell a new token at or below the horizon from a forgotten one.

**Fix.** There are two parts, and neither changes a format.

- `SingleOutcomes` keeps a client that has made one change in 24 bytes. A shard on a heap of 256 MB so remembers about 150,000 tokens, which is more than the largest batch has. None keeps over 350,000.
- Tokens whose times lie ahead may take only half of that. Further ones are refused as overloaded, and the gateway sends them again until there is room or their time has come. So the caller whose clock is ahead waits, and nobody else.

| option | verdict |
|---|---|
| Stamp a refused token anew, or cap its stamp at the gateway's time | A retry could pass the horizon and be applied twice |
| Keep the milliseconds of `start_time` | Helps neither case |
| Refuse a `start_time` that is ahead | The manual allows a minute |
| A hash table with open addressing | Callers choose the ids, and so the collisions. A secret seed would make checkpoints differ between runs of one simulation |

We had assumed that a compact form needs a new stored format. The old one holds a token in 24 bytes too, once its stamp is written only with its outcome.

**What no bounded memory can do.** A token is still refused if more tokens than the shard can remember have come since its `start_time`, or if all of a server's shards together are over their budget. The manual says so.

**Tests.** In `DedupTableTest`, `everyTokenOfALargeBatchWithOneStartTimeIsNew` and `aFreshTokenIsNewAfterManyFromAClockThatIsAhead` were expected failures. `tokensFromAClockThatIsAheadWaitOnceTheyHaveHalfOfTheRoom` was seen to fail without its rule.
The finder's two programs now hold on real processes with heaps of 256 MB.

**Cost.** Each flush and checkpoint of a shard that gets many tokens carries up to 8 MB of them, where it carried 3 MB.
