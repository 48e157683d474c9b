# Through a gateway, a very large batch for one row never ends

Id: G24. Status: open.

Found by: a tester of the clients, with real processes and Google's Java client.

## What a user sees

Entries of one `MutateRows` that are for the same row take about 3 ms each. With over some 18,000 the client's 60 s pass, and it sends them all again, for ever. Nothing is lost, and nothing is acknowledged falsely.
Put a row's cells into one entry, or send smaller batches.

## Why it is open

A row's entries take effect in their order, and each succeeds or fails alone, so each waits for the one before it to be durable. The gateway tells no outcome until all have ended.
No fix was tried. To join a row's entries into one change would let one bad entry fail the others, and give their cells one timestamp. The gateway could instead stop shortly before the deadline, and answer that the rest were not sent.

`LongCallsTest.aBatchForOneRowEndsWithinADeadlineThatIsAmpleForOtherBatches` is expected to fail.
