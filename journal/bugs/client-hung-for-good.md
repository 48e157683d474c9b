# The client hung for good after a send that threw, or with an endless timeout

Id: L1, L3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** L1: an application with little memory for buffers wrote several large values at once. The shortage passed, but that client could never again write to those tables.
L3: with a timeout of `Long.MAX_VALUE` milliseconds, a write neither succeeded nor failed.

**Cause.** Both were exceptions in the middle of the router's work, which nothing expected.
- L1: the router counts a call against its server's credit, and then sends it. gRPC threw an `OutOfMemoryError`, so no reply was ever awaited, and the credit never came back.
  The exception also dropped the other callers' sends of the same turn, could stop a table's map from being followed, and was thrown at whichever thread ran the turn.
- L3: beyond 292 years, a duration's nanoseconds overflow.

**Fix.** A send that throws is now a call that has failed, as over a broken connection: it may have arrived, and is tried again (`Network.withoutThrowing`). That goes for calls to servers and to coordinators.
Each event and effect of a turn runs by itself. If one throws, the thread's handler for uncaught exceptions is told, and the rest go on.
A map whose update throws is asked for again. `ClientOptions` cuts a timeout down to ten years.

**Tests.** `NoHangTest.sendsThatThrowAreTriedAgain`, `NoHangTest.aTimeoutMayBeEndless`, and `CombiningLockTest.whatThrowsIsReportedAndKeepsNothingElseOfItsTurnFromRunning`. All failed without the fix.
The hunt's reproductions `OneFailedSend` and `EndlessTimeout` now hold.

**Cost.** None in speed. In a node, such as a gateway, the handler for uncaught exceptions ends the process. So a bug in a turn now restarts a gateway, where it would have left it half alive.

## Attempts to break it

An independent reviewer found that the retry of a map's update was wrong. If the update for a table that had been made again threw, the client asked with the new table's id and the old one's version.
A coordinator may answer that with only the later changes, which would leave routes to the dropped table. The client now asks for the whole map. `NoHangTest.aMapWhoseUpdateThrowsIsAskedForAgainWhole` failed without that.

The reviewer also read all that runs in a turn, for an exception by which a caller or a shortage of buffers could halt a gateway, and found none. Every send there goes through `withoutThrowing`,
and what a caller's callback throws stays in its future. A full heap still ends a gateway.
