# Checks that changed with the coordinator's fixes

An independent reviewer judged the first four. The last is that reviewer's own change, and [a second reviewer has judged it](changed-checks-second-round.md).

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `QuarantineTest.ifNothingRestartsServersItStopsUsingThemUp...` | A deadly shard costs five of ten servers, and then waits | `...ItSparesTheLast...`: it costs all but the last, of 6, 7, 8 or 10 | **It stays weaker.** The old test demanded the bug C8, that a shard waits for ever beside five healthy servers, so it had to go. But with ten servers only, the new one hid that smaller clusters lost every server. [That is fixed](bug-quarantine-kept-harmless-shards-offline.md) from six on |
| `StoreCommandsTest.aBadRequestGetsOneClearLineAndChangesNothing` | Took its picture of the shards straight after a put | Waits until the put's bytes show | The change. A heartbeat could alter the figure between the two pictures, and as much is compared as before |
| `ProcedureBench` | Kept the last 100,000 outcomes, with their tokens | Keeps both for a second | The change is needed, since a day's tokens at that rate fit no heap. **It is a little easier:** below 100,000 procedures a second its snapshots hold fewer outcomes, and they never hold many tokens. Its figures for snapshots cannot be compared with older ones |
| The fuzzer's samples of the procedure log and its snapshot | 107 and 67 inputs, of the old formats | 67 and 66, of the new | The change. The old formats are no longer read |
| `QuarantineTest.aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime`, which came with the fix | Had a case with seven of eight servers crashing while they open the shard | Has four of five, six of eight and twelve of fourteen. Five of six is marked as a known bug | **It is weaker.** That case is, event for event, a deadly shard that takes the last server. No rule can pass both, and we chose [the many shards over the one](bug-deadly-shard-uses-up-servers.md) |
