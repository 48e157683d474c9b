# A write to a table that had been made again was told that it was dropped

Id: CN7. Status: the wrong code is fixed, and the write is still not sent again.

Found by: an independent test of clients at `3267f43f`.

**How it showed.** A table was dropped and created. Then a client whose map was late wrote to it, and its connection to the server ended. It got `NOT_FOUND`, though the table existed throughout the request.

**Cause.** A write that may have reached the old table must not go on to the new one, and the router gave it up with the code for a missing table.

**Fix.** It ends as `ABORTED`, with an unknown effect, which tells the caller to begin again. Work that is pinned to the old table still gets `NOT_FOUND`.
To send it again unasked is safe only if the drop came before the request. The client cannot tell that without asking the coordinator for the new table's age, which was not built.
The map's news cannot carry that age, since it is made at the creation and it is its delay that matters. Nor can the write simply be repeated, since `undrop` would bring its first copy back.
Even the coordinator's answer would date the drop only to within that answer's time on the way. The expected failure writes 0.5 s after the drop, over a link of 1 s, so no answer could clear it.

**Test.** `WriteTest.aWriteSentToADroppedTableGoesOnToItsNamesakeOnlyIfItWasRefused` was seen to fail. `aWriteThatBeganAfterItsTableWasMadeAgainReachesTheNewOneThoughItsReplyIsLost` is expected to fail.

**Cost.** None.

**After the routing was rebuilt.** We had hoped that [one state machine](../decisions/client-routing.md) would end this too. It does not, since what is missing is knowledge and not order.
The client has the same messages at the same times whether its write reached the old table just before the drop, or was sent just after it. Only the old table's shard knows, and it is closed. A cure must ask that shard's dedup table, or send a bound on the cluster's time that safety would then rest on.
