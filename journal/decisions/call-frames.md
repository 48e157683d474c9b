# Small calls in frames of their own

Calls already shared streams, yet gRPC, Netty and our guards were 29% of a server under gets, and half of a file node. Each message passed an envelope, a framer, a queue of commands, flow control and several callbacks.

| option | verdict |
|---|---|
| A second protocol on Netty | It would need its own TLS, roles, limits on connections, tunnels and detection of cuts: some 2,000 lines written twice |
| Datagrams for confirmations | A send and a receive cost 5 µs against TCP's 9.5, but a yes would need a proof of who sent it |
| **Extension frames of HTTP/2, on the same connection** | Taken (`CallFrames`) |

A stream is opened by gRPC as before, which checks the caller's role, cluster and version, and keeps the deadline. The caller names it by a token. If the port answers with a frame, both ends may use frames for that stream.
The offer is a frame and not a header, so an older build, or a proxy that drops unknown frames, simply leaves the stream as it was. No cluster version is needed.

Frames have no flow control, which takes three rules:
- A request of over 16 KB, an answer of over 64 KB, a refusal, and anything for a connection with a backlog go through gRPC, where the guards count them.
- While a caller does not take those answers, its frames wait unread. A 32nd of the heap bounds them, and past that the stream is reset.
- The end of a stream goes through the connection's thread, behind its frames.

Those layers fell to 15% and 19%. [The figures](reads-second-pass.md#what-each-change-gained-by-itself) show a sixth less time in the server, and a lone get a third quicker.
`drill hostile` passes, but has no attack of its own on frames. `CallFramesTest` has the flood.
