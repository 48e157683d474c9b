# Callers that never fetch their answers hold up other large reads

Id: K29 (the storage server's part). Status: open.

## What a user sees

If a client asks a server for large rows and then stops reading, other reads of over 512 KB from that server wait, 10 s at a time. Small reads and writes go on, and no answer is wrong.
Find that client and stop it. With TLS, only clients with a certificate can do this.

## Cause

An answer keeps its share of the memory budget until it has been sent, or for 10 s. Large reads wait for that budget in the order in which they came, whoever sent them. Only tables take turns.

## What was done

Reads that wait there [no longer keep memory tables alive](bug-waiting-reads-fill-the-heap.md), so such a caller cannot end the server or stop its writes.

## What is left

The cure is a share of the budget for each caller, and the server does not know who its callers are when it hands out memory. That was not tried. A shorter limit than 10 s would cut off honest clients on slow links.
`SchedulingTest.callersThatNeverFetchTheirAnswersHoldUpNoOtherLargeRead` shows it, and is expected to fail.
