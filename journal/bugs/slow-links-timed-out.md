# Calls that a slow link could carry timed out

Id: CL9, CL14. Status: fixed.

Found by: an independent test of the client at `67bf8071`.

**How it showed.** At 10 Mbit/s a value of 10 MB needs 8.4 s, but could be neither written nor read in 70 s (CL9). Most of a batch of 20 MB timed out, while the link carried 82 MB (CL14).

**Cause.** Every call got 5 s, and its retry began with the first byte. Only whole messages counted as signs of life, so a busy connection was also replaced. And a server dropped any reply that had not left in 10 s.

**Fix.** Reads, writes and the appends of bulk loads use `Network.transfer`, with a `RetryPatience`. Past its usual time a call is kept for as long as large messages to or from that peer make progress, up to its requests' timeout.
A caller sees the frames of a reply for itself. Its own bytes vanish into buffers, and HTTP/2's window updates come only every few megabytes, so a port now sends a PING every 0.2 s while large frames arrive (`TransferSigns`). Both count as signs of life.
A server keeps an unsent reply for up to five minutes, unless its memory is wanted for other callers.

Two other cures were weighed and not built. Doubling the time of each try spends about half of the timeout on tries that are thrown away. A repeat beside the late call halves a link that is too slow already.
`transfer` was first a default method of `Network`. Proxies that hold up `call` then missed every write, as `NamesakeTest` showed.

**Tests.** `SlowTransferTest`, and `UnreadRepliesTest.aSlowReaderThatHoldsUpOnlyItselfKeepsItsReply`. They were seen to fail with the longer patience taken out.

**Cost.** Up to five pings a second on a connection that carries large requests. Any HTTP/2 peer answers them, so they need no cluster version, but an older server sends none, and a slow upload to it still times out.
A server that is short of memory for another caller's reads still drops a large reply after 5 s, unless, [since CN9](slow-transfers-are-still-cut-off.md), it is leaving at 2 Mbit/s or more.
