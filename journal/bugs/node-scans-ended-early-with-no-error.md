# A gateway's resets made scans end early, with no error

Id: G1. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** A gateway was told to stop during a scan by Google's Node client. The scan ended normally after 6,600 of 40,000 rows.
With no fault at all, a gateway that was short of memory did the same to 67 of 450 slow scans. Google's Java client failed, where it should have resumed.

**Cause.** To end a call whose status cannot be sent, gRPC resets its stream, and always with the code CANCEL. The Node client takes that for its own cancelling, and ends the user's stream.
Three things led there: stopping, making room, and a deadline that passed at the gateway before the caller noticed.

**Fix.** A port for foreign callers never sends CANCEL. `ForeignResets` changes it to INTERNAL_ERROR as it leaves, after which Google's clients go on from their last row. gRPC has no setting for this, so it is done on the bytes.
The gateway also keeps each call's deadline itself, and answers `DEADLINE_EXCEEDED`.

**Tests.** `ForeignResetsTest`, and `HostileCallerTest.aCallerThatDoesNotWatchItsDeadlineIsToldThatItHasPassed`.

**Cost.** Each outgoing frame's header is looked at once. A call that is past its deadline, and whose caller neither reads nor cancels, keeps its unsent bytes until their room is needed.

**What did not work.** We first left deadlines to gRPC, and tried to send a status just ahead of its reset. Its own listener always runs first, so callers sometimes saw `INTERNAL`.
