# Too many orphans killed the last server, again and again

Id: C30. Status: fixed.

Found by: a tester of recovery, with real processes.

**How it showed.** Three servers with the least heap allowed, 256 MB, had a table of 29,000 shards, which `table create` accepts. Two were killed. The third was given all shards and ran out of memory, and did so again after each restart. No write was lost, but no shard served.

**Cause.** A shard takes some memory whatever it holds: about 4 KB while it serves, and more while it waits to be opened. That was in no budget, and a server never refused a shard.

**Fix.** A server refuses to open more than one shard for each 12 KB of the heap that it may plan with. That is 16,384 with 256 MB, and about 350,000 with 4 GB.
To the coordinator that is a failed open like any other: it tries another server, and goes on trying every ten seconds. It now logs one line for each reason in a reply, not one for each shard.

**Tests.** `CommandTest.aServerRefusesMoreShardsThanItsHeapHoldsUntilOneHasLeft` failed before. In the tester's case, run once more, the third server lived, with 16,384 shards and 80 MB of its heap in use.

**Cost.** The other 12,616 shards [stay offline](survivors-cannot-hold-every-shard.md) in that case until a second server is back, so the tester's program still reports a broken promise. Some that are refused might have fitted, if they are empty.
