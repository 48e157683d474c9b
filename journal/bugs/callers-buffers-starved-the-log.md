# Large writes left a server's log no network buffers

Id: X10. Status: fixed.

Found by: the developer, with `drill hostile --seed 26` on three cores of a busy machine.

**How it showed.** During `large-writes` a server's log writer failed with "Cannot reserve 2097152 bytes of direct buffer memory", at a limit of 256 MB. The server gave up its incarnation, and its shards served again a second later. Nothing was lost.

**Cause.** [The buffers' budget](buffers-had-no-budget.md) allows clients' unfinished requests 48 MB there. A heap dump during the same attack showed 177 MB of buffers in use, and their sizes showed that they held what callers had sent. Three things were not counted.

- A frame kept the buffer that it had been read into. Netty joins the end of one read to the next in a buffer of 128 KB, so 61 MB of bytes kept 104 MB.
- Where frames were dropped, as a refused call's are, Netty went on doubling that buffer, and kept it while a frame was unfinished. 23 such buffers of 2 or 4 MB held 62 MB.
- A call that is reset or refused stops counting at once, but keeps and gathers bytes until the network's thread has read from every other connection. [C32](standby-ran-out-of-memory.md) is the same fault for streams.

**Fix.** `InboundBuffers` copies each frame into a buffer of its own size, and joins reads in one that just fits. It counts each buffer until its last user releases it, whatever has become of the call.
A port's buffers may take half of the limit. Beyond that, the connection with the most is closed. If closed connections still hold a sixteenth more, whoever reads more than its even part of such a sixteenth is closed too.

**Tests.** In `StreamBurstTest`, which asks the allocator itself, `anUnfinishedRequestKeepsLittleMoreThanItsBytes` (1.8 MB for 1 MB) and `theBuffersOfClosedConnectionsCountUntilTheyAreLetGo` (11.8 MB, at a port that may now have 2) failed without the fix.

`large-reads,large-writes` with seed 26 was run before and after, on three cores, and passed both times. The attacked server's buffers, sampled every 50 ms, reached 236 of 256 MB before, and 150 MB after.
With the fix, the whole `drill hostile --seed 26` passed, once, with at most 130 MB. So did four of its attacks with TLS, `large-writes` among them.

**Cost.** Every frame that a port receives is copied once more, a file node's appends too. We did not measure speed. At a port whose buffers are full, honest connections that are sending much can be closed with the greedy one.
A gateway's unfinished requests now lose their connection at 300 MB, before its calls' own limit of 400 MB.

**Where it is weakest.** The log has no memory set aside: it has what the shares leave. It can need 96 MB, for three copies of two of the largest changes, and for a moment more when it moves to another segment.
A port that is full of callers' bytes and of unread replies at once leaves a seventh of the limit, less the allocator's own waste. We did not stage all that together.
