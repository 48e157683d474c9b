# Memory outside the heap had no budget

Id: X7, K14. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** In the hunt's reproduction `UnreadStreams`, a reader that took no answers made a server with a heap of 1 GB hold over 3 GB. Earlier, `drill hostile` had run a server out of buffers in about three runs of ten,
and the shipped limit had been raised to 4 GB, though the guide asks operators for 600 MB.

**Cause.** gRPC keeps up to 8 MB for each stream that is not being read, and nothing counted that. The other allowances grew with the heap, and the replies that a server counts against its heap were not counted outside it.

**Fix.** The limit is 600 MB again, and `BufferShares` divides it.

| what callers make a port hold | share | when it is full |
|---|---|---|
| clients' unfinished requests | a sixth, and at least 48 MB | the oldest is reset |
| bytes on streams that are not being read | a sixth | the connection with the most is closed (`ConnectionLimit`) |
| unsent replies to clients | a third | the oldest is reset |

Nodes' calls to each other have allowances of their own, a gateway's calls get at most two thirds, and a file node's unsent reads a third. What a node itself sends was bounded already.
Since [X10](callers-buffers-starved-the-log.md), each frame is copied out of the buffer that it would otherwise keep, and the buffers themselves are counted.

**Tests.** `ConnectionLimitTest.tooManyUnreadBytesCloseTheConnectionThatHasTheMost` and `StreamGuardTest.unreadRepliesThatTheirHandlerCountsAreDroppedToo` were seen to fail without those rules. `UnreadStreams` now holds, at 399 MB resident.
`drill hostile` has the attack `unread-streams`. All its largest changes have 16 MB again, and any eviction fails it. On four cores it passed:

| run | seed | a server's most buffers, sampled |
|---|---|---|
| every attack for 3 s | 1891497159 | 182 of 256 MB |
| every attack for 2 s, with TLS | 968847983 | not measured |
| `large-writes,mixed-extremes` for 20 s each, which used to fail | 53418611 | 218 of 256 MB |
| the seven heaviest attacks for 6 s, with heaps of 2 GB | 1895306122 | 339 of 600 MB |

**A failed attempt.** We first read the unread bytes off the connection's window. gRPC refills that at once, so they must be summed over the streams.

**Cost.** A large heap no longer buys more room for these. Beyond 200 MB of unsent replies a server resets the oldest, even if its caller is only slow, and a gateway's calls get at most 400 MB. Raising `-XX:MaxDirectMemorySize` raises every share.
Each small frame is copied once. We did not measure speed. The process of a drill or benchmark, which is no node, keeps the limit of 4 GB.

**Where it is weakest.** The shares count the bytes of messages, and not the allocator's waste. That came true as X10.
Replies on their way to a node, such as an heir's reads, are bounded only by what that node asks for.

## Attempts to break it

An independent reviewer read the limits for harm to honest traffic, staged nothing, and found no loss and no hang.

- An heir whose reply is reset asks another splitter, or reads the log itself.
- A file node stops reading a stream while its disk is behind. A file's writer then leaves up to about 2 MB unread, and a log's up to 8 MB. So some fifty files or thirteen full logs, at one stalled disk,
  fill the 100 MB, and the node closes the whole connection of the server with the most. That server's log moves to a new segment. Its files go on with their other copies, and fail if all three nodes do so.
  The room that this frees lets the others finish. Such a stall is the likeliest way in which honest traffic meets these limits.
