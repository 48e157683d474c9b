# A drill called a request invalid when its gateway died

Id: G40 (a fault of the drills). Status: fixed.

Found by: the closing check, in the scenario `gateway` with seed 931952222.

**How it showed.** A gateway was killed with calls in hand. 101 valid requests were recorded as refused and invalid, with "UNKNOWN: channel closed".

**Cause.** That error is made up by the caller's own gRPC, and [leaves a write in doubt](manual-took-callers-errors-for-refusals.md). The drills' transport to a gateway, `BigtableTransport`, called every code that it did not expect invalid. No node gave a wrong answer.

**Fix.** An error whose cause is a closed channel in the drill's own process counts as an unknown outcome. An `UNKNOWN` that a gateway sends has no such cause, and is still reported.

**Test.** `BigtableTransportTest` has both cases, and the first failed without the fix.

**Cost.** None.
