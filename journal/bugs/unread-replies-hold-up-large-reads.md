# Callers that never take their answers hold up other large reads

Id: K29 (the storage server's part). Status: fixed.

Found by: a review, by reading.

## How it showed

If a client asks a server for many large rows and stops reading from its connections, other reads of over 512 KB from that server wait: 5 s for each budget's worth of its reads that are ahead of them.
Small reads and writes go on, and no answer is wrong.

## Cause

An answer keeps its share of the memory budget until it has been sent, which a caller could put off for 10 s. Large reads wait for that budget in the order in which they came, whoever sent them. Only tables take turns.

## What was done first

Reads that wait there [no longer keep memory tables alive](waiting-reads-fill-the-heap.md), so such a caller cannot end the server or stop its writes.

While other reads wait for memory, a call that holds 512 KB or more for its caller is now given up sooner (`Patience`).

- One whose caller has had a part for 2 s, and has not asked for the next, is dropped. A backlog of such calls grows that old while it queues, so it goes quickly too.
  `SchedulingTest.callersThatNeverFetchTheirAnswersHoldUpNoOtherLargeRead` and its twin with a backlog were seen to fail without that.
- A reply that is unread after 5 s is dropped, since our own client has given it up by then. `UnreadRepliesTest` shows that, and was seen to fail without it.

The cost is that a client which pauses for over 2 s in a large read, on a server that is short of memory for reads, must make that read again.

## The backlog

A backlog of unread replies still took 5 s for each round of the budget. A shorter limit for all would cut off honest clients on slow links. Turns at the budget for each caller would not reach the reads that already hold some, which must go first to avoid deadlock.

So a reply that is dropped as unread now counts against the calls that its connection has waiting at that moment (`WaitingCallers`). Their replies get 20 ms if they are in another caller's way. Later calls start afresh, so a client that was only paused gets through with its retries.

`UnreadRepliesTest.aBacklogOfUnreadRepliesHoldsUpAnotherReadNoLongerThanOneDoes` shows it: without the fix, a read behind four unread replies waits 20 s.

A caller is a connection. Each connection that stops reading can still cost other large reads 5 s.
