# A slow upload is taken for a slow clock

Id: CN8. Status: open.

Found by: an independent test of slow links at `d0bec1d1`.

**How it shows.** A value of 10 MB with its own timestamp went to a family with a limit on age, at 5 Mbit/s. It was uploaded three times and then refused for a clock that was behind, though every clock was right. Nothing is lost.

**Cause.** The client reads its clock before the upload, and `FamilySpec.requireAgreedAge` compares that with the time after it. [The third refusal is final](slow-clock-waited-for-its-refusal.md).

These cures were considered. None was built.

| option | verdict |
|---|---|
| Allow large requests more lag | A clock that really is slow would have its cells expire early |
| Try more often | Every try takes as long |
| Measure the lag as the call's headers arrive | The likely cure. That time must reach the shard from the transport |

**Test.** `SlowStampedPutTest` has the expected failure, and the same put into a family with no limit, which is taken. A plain simulated delay only times out, so its link shows progress.
