# A server that answered too late for any client was never evicted

Id: CO7. Status: fixed.

Found by: an independent test of the fix at `23e9f968`.

## How it showed

Every connection to one server was delayed by 4 s each way, while its own calls were quick. A shard took no write for 76 s, and nobody was evicted.

## The cause

[That fix](chaos-on-two-cores-has-no-slack.md) let any answer within 10 s show that a server can be reached. A client's call has 5 s.

## The fix

A late answer counts only up to 3 s. The cost: a server that is slower than that for 23 s is evicted, as it was before.

## The test

`FailureDetectionTest.aServerThatAnswersTooLateForAnyClientLosesItsShards` failed without the fix. For it, simulated witnesses no longer reach a node that is 2 s away or more.
