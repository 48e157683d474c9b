# Through a gateway, a retry is a new write

Id: N23. Status: open.

Found by: a review of the manual at `67bf8071`.

**How it shows.** A put at the server's time that is sent again after an unknown outcome leaves two versions, and an increment counts twice. A put with the API's idempotency token is refused as `UNIMPLEMENTED`.

**Cause.** A shard knows a repeat by its client's id and number, and each attempt gets a new one from its gateway.

**What a fix needs.** Shards would have to remember tokens, through flushes, splits and moves. That was not attempted. The API has no token for increments.

**Test.** `AbandonedAttemptTest.aPutThatIsSentAgainWithItsTokenIsAppliedOnce`, which is expected to fail.
