# Large values on slow links were still cut off

Id: CN9. Status: fixed in part.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

Four clients, each on its own link of 10 Mbit/s, kept reading a value of 10 MB from a server with a heap of 512 MB. Three timed out. A lone put of 10 MB at 2 Mbit/s timed out too.

## Cause

`PendingCall.awaitReading` dropped a reply after 5 s if another connection waited for memory, even while it was leaving at full speed. Its retry was then the waiter that had the next one dropped. `HeldBytes` reset any message after 30 s.

## Fix

`ReplyPace` watches what each connection takes. A reply that is in others' way is spared while its connection keeps up 2 Mbit/s, and for no longer than its size needs at that pace, which is 42 s for the largest value.
A connection can be at most 4 s ahead of the pace, so the megabytes that a socket's buffers swallow do not spare a caller who has stopped.

In `HeldBytes` a message earns one more second for each 32 KB, up to five minutes. A request counts only the bytes that have arrived, so one that drips is reset as before. The oldest is still reset first when room is short.

| weighed | why not |
|---|---|
| Any progress spares a reply | A byte a second would keep the memory |
| The average pace since the reply began | The buffers take up to several megabytes at once, which would triple a deaf caller's time |
| The progress of each stream | gRPC does not tell which HTTP/2 stream a call has. The limit by size bounds what other traffic on the connection can hide |

## Tests

`UnreadRepliesTest.aReplyThatKeepsPaceHasItsTimeThoughAnotherCallerWaitsAndNoMore` and `HeldBytesTest.aLargeMessageLastsWhileItGetsOnButSheltersNoneThatDrips` were seen to fail with each rule taken out. `ReplyPaceTest` and `SlowTransferTest` show the measuring.

The finder's programs were run again, once each, on real processes, and no request failed.

| case | before | after |
|---|---|---|
| 4 readers at 10 Mbit/s | 3 timed out | 26 reads, the slowest in 15 s |
| 12 readers at 10 Mbit/s | 9 to 12 timed out | 34 reads, the slowest in 36 s |
| A put at 2 Mbit/s | timed out | 43 s |
| A get at 1.5 Mbit/s | timed out | 58 s |

## Cost

A large read can wait up to 42 s for the memory of a slow reader, where it waited 5 s.

## What is left

Readers on links under 2 Mbit/s still make way after 5 s when the memory is wanted, since whoever waits behind them would time out.
`ReplyPaceTest.soDoesASteadyLinkOfOneAndAHalfMegabits` is the expected failure. It shows that such a reply is not spared, but stages no whole read.
