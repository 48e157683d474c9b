# Clients on slow links held up everybody's bulky writes

Id: VG1. Status: fixed.

Found by: an independent test of [the queue for bulky writes](large-writes-had-no-queue.md), which caused it. No release had it.

**How it showed.** Clients on links of about 20 Mbit/s each wrote 10 MB at a time. One more, on a fast link, wrote 600 KB to another table. It waited for seconds, and on a small heap both kinds timed out after 70 s.

**Cause.** A turn took its room from the go-ahead on, for as long as its bytes would be whole within 5 s. That room is the handler's: one write of 10 MB on a heap of 256 MB, and five at most. So the server took bulky writes at a few times the speed of one slow link, and was idle otherwise.

## The fix

An upload needs the network's buffers, and only a whole request needs the handler's room. `BulkyWriteQueue` now counts the two apart.

- A turn that is behind the pace that would take 1 s gives up the room, at the first check after 250 ms. It counts again from the check that finds it whole.
- A connection whose last upload was that slow also waits while the turns under way fill the buffers. Others pass it meanwhile, and it keeps its place. The bound is `StreamGuard`'s less one largest request, which is five to eight uploads of 10 MB.

Each figure is one run, on a machine whose load was over 100. The first two columns are the tester's.

| | `4aec7cd4` | with the bug | fixed |
|---|---|---|---|
| 24 slow clients, 2 GB, 30 s: writes of 600 KB | 87, median 83 ms, longest 1.5 s | 6, median 5.6 s, longest 17.6 s | 104, median 37 ms, longest 8.9 s |
| their writes of 10 MB | 74, median 8.6 s | 57, median 17 s | 67, median 12 s |
| 18 slow clients, 256 MB, 40 s: writes of 600 KB | 30, longest 5.1 s | 2, and one timed out | 161, median 39 ms, longest 5.4 s |
| their writes of 10 MB | 47, longest 62 s | 22, and five timed out | 48, longest 32 s |

## What was not built, and a wrong guess

- *To let a slow turn lapse, with no second bound.* All slow clients would then send at once, and the guard would reset the oldest uploads, which are the nearest to their end.
- *To order by bytes served.* That helps a small write, but leaves the server idle behind the slow ones.
- *To bound slow uploads by all the buffers for arriving requests, 100 MB.* We ran that first. On 256 MB it sent twice the bytes for 32 writes of 10 MB, where the fix has 48. The likely cause is that the guard's own bound is lower on such a heap.

## Tests

`BulkyWriteQueueTest.aSlowUploadLeavesTheRoomToOthersUntilItIsWhole` and `onlySlowConnectionsWaitForTheBuffersThatSlowUploadsFill` were seen to fail with the two rules taken out.

## What is left

A connection is taken for quick until it has been seen to be slow. So many slow clients that begin together each cost the others a quarter of a second of their room, and only the guard bounds their first uploads, as it does all that would take over 5 s.
Slow uploads that end together can find no room further in, and are then sent again. Links that carry 10 MB in just under a second still hold the room for that second, and a smaller write waits for their round.
