# A slow upload is taken for a slow clock

Id: CN8. Status: fixed.

Found by: an independent test of slow links at `d0bec1d1`.

**How it shows.** A value of 10 MB with its own timestamp went to a family with a limit on age, at 5 Mbit/s. It was uploaded three times and then refused for a clock that was behind, though every clock was right. Nothing is lost.

**Cause.** The client reads its clock before the upload, and `FamilySpec.requireAgreedAge` compares that with the time after it. [The third refusal is final](slow-clock-waited-for-its-refusal.md).

**Fix.** The server adds to the sender's clock the time since the call's headers came (`Callers.uploadTime`). The clock was read before that, so no real lag is hidden. What passed before a gap in the server's own clock is left out, since that may have been a leap.
Older clients gain by it too, and a slow upload into a family with no limit no longer logs a lag.

| option | verdict |
|---|---|
| Allow large requests more lag | A clock that really is slow would have its cells expire early |
| Have the client say how long its last try took | A late reply would hide a real lag |
| Try more often | Every try takes as long |
| Measure the lag as the call's headers arrive | Taken |

**Cost.** None. A request whose headers are themselves held up for 10 s, three times running, still looks like a slow clock.

**Tests.** `SlowStampedPutTest.soDoesOneWithALimit` was the expected failure. Its simulated link now tells the time of the upload, as the real one does, which `SlowTransferTest` checks. Another case shows that a clock which is 12 s slow is still refused.
On real processes the put that found it is taken after one upload, in one run.
