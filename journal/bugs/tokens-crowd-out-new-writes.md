# Idempotency tokens make a shard refuse new writes

Id: BR2. Status: open.

Found by: an independent test of the fixes at `67a9cd19`.

**How it shows.** Of one batch of 40,000 entries with tokens and one `start_time`, a server with 256 MB stored 11,797. The rest got `UNAVAILABLE` at every attempt. After 50,000 tokens from a clock 55 s ahead, other callers' fresh tokens were refused for 45 to 55 s. No confirmed write is lost. Without a `start_time`, the batch is applied twice if it is sent twice, as the manual allows.

**Cause**, by reading. Each token is a client of its own in `DedupTable`. To make room, that forgets whole stamps and raises its horizon, here to the present or beyond. It cannot tell a new token at or below the horizon from a forgotten one.

These cures were considered. None was built.

| option | verdict |
|---|---|
| Stamp a refused token anew, or cap its stamp at the gateway's time | A retry could pass the horizon and be applied twice |
| Keep the milliseconds of `start_time` | Helps neither case |
| Refuse a `start_time` that is ahead | The manual allows a minute |
| Store tokens compactly, and hold back writes while the present ones fill the memory | The likely cure. It changes a stored format |

**Tests.** The two in `DedupTableTest` that are marked with this id.
