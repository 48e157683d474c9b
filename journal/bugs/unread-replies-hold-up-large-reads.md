# Callers that never take their answers hold up other large reads

Id: K29 (the storage server's part). Status: open.

Found by: a review, by reading.

## What a user sees

If a client asks a server for many large rows and stops reading from its connections, other reads of over 512 KB from that server wait: 5 s for each budget's worth of its reads that are ahead of them.
Small reads and writes go on, and no answer is wrong. Find that client and stop it, or with TLS revoke its name.

## Cause

An answer keeps its share of the memory budget until it has been sent, which a caller could put off for 10 s. Large reads wait for that budget in the order in which they came, whoever sent them. Only tables take turns.

## What was done

Reads that wait there [no longer keep memory tables alive](waiting-reads-fill-the-heap.md), so such a caller cannot end the server or stop its writes.

While other reads wait for memory, a call that holds 512 KB or more for its caller is now given up sooner (`Patience`).

- One whose caller has had a part for 2 s, and has not asked for the next, is dropped. A backlog of such calls grows that old while it queues, so it goes quickly too.
  `SchedulingTest.callersThatNeverFetchTheirAnswersHoldUpNoOtherLargeRead` and its twin with a backlog were seen to fail without that.
- A reply that is unread after 5 s is dropped, since our own client has given it up by then. `UnreadRepliesTest` shows that, and was seen to fail without it.

The cost is that a client which pauses for over 2 s in a large read, on a server that is short of memory for reads, must make that read again.

## What is left

A backlog of unread replies still takes 5 s for each round of the budget. `UnreadRepliesTest.aBacklogOfUnreadRepliesHoldsUpAnotherReadNoLongerThanOneDoes` shows it, and is expected to fail.
A shorter limit would cut off honest clients on slow links. The cure is a share of the budget for each caller. That changes the rule by which the budget avoids deadlock, and was not tried.
