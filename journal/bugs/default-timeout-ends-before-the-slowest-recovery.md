# The default timeout ends before the slowest recovery

Id: TO1. Status: fixed.

Found by: [comparing the manual's statements](../decisions/statements-that-disagreed.md#the-clients-timeout).

**How it shows.** A request ends as `TIMED_OUT` after 70 s, though its shard is back within the promised 60 s of detection. Recoveries that long have been seen only on starved machines.

**Cause.** The default allows 10 s for detection, and some troubles take 31 s.

**Why it was open.** A default of 100 s would close the gap, and was weighed but not built. A request may queue behind an overload for half of its timeout, so those queues would grow from 35 s to 50 s.
A server that is sized to remember 70 s of outcomes would end late retries as unknown. And many drills take the default for their limit, so each would have to be given 70 s, or be eased unnoticed.

**Fix.** The default is 100 s. The first objection fell when servers began to shed by how long work has waited. The second remains, but a late retry that ends as unknown is no worse than a timeout was. The drills and their tests keep 70 s, through `DrillClients`.

**Test.** `WriteTest.theDefaultTimeoutOutlastsTheSlowestDetectionAndRecovery`, which was the expected failure.
