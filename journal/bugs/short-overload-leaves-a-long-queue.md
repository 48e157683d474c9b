# A short overload leaves a long queue

Id: N55. Status: fixed.

Found by: the fix of [T2](overload-outlasted-its-cause.md), which left it.

**How it shows.** A simulated client offered three times a server's capacity for 20 s, and then half of it. Ten seconds later a write still took 30 s.

**Cause.** A client lets a queue of half its timeout stand until an overload has lasted for a whole timeout, so that the backlog of a slow recovery is not refused.

**Why refusing sooner cannot cure it.** For its first 17.5 s the test's overload is the same as a burst that then ends. Every request of that burst can be served in time, so none may be refused, and they leave 35 s of work.
Even if all later ones were refused, 12 s of it would remain when the test writes. That write would be quick only if it passed older ones, which would put those at risk of their timeouts.

**Fix.** That argument took the client's timeout for the time that a burst may take. [The server now decides](../../docs/operating/monitoring.md#overload), and tells overload from a burst by a queue that keeps growing for seconds. It then sheds what has waited, so no queue is left. The client's guess is [deleted](../decisions/patient-writes-in-the-client.md#overload).

**Test.** The expected failure moved to the drills' `OverloadTest`, where the real client meets a server's real door, and passes.
