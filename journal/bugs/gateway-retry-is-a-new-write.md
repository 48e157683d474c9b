# Through a gateway, a retry is a new write

Id: N23. Status: fixed for writes with a token. The rest is stated in the manual, not fixed.

Found by: a review of the manual at `67bf8071`.

**How it shows.** A put at the server's time that is sent again after an unknown outcome leaves two versions, and an increment counts twice. A put with the API's idempotency token was refused as `UNIMPLEMENTED`.

**Cause.** A shard knows a repeat by its client's id and number, and each attempt gets a new one from its gateway.

**Fix.** From cluster version 9, a hash of the token and the row takes the place of that id and number, and the token's `start_time` that of the stamp. We had thought that shards needed a new memory for tokens. But their dedup table takes any id, and outlives flushes, splits and moves already.
A delete of a range of time may take several tries, and a condition that was not met is remembered too. So each try has its own id, and a second attempt is told their outcomes in turn until it reaches the one that was applied.

**What is left.** Two equal requests with no token may be one write or two, and nothing tells which. The API has no token for increments, appends or conditional writes.

**Tests.** `RetriedWriteTest`. Those with a token were seen to fail, and those without are expected to.

**Cost.** A token takes 24 bytes ([at first about 300](tokens-crowd-out-new-writes.md)) of its shard's dedup table for half an hour, so a flood of them makes the shard forget all outcomes sooner. A batch joins no entry that has one.
