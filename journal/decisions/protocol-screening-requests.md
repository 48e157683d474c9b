# Limits before parsing

[A review](../runs/store-review.md#left-open) noted that gRPC parsed a message of up to 64 MB before any limit of ours applied. An empty change is two
bytes on the wire. `WriteRequest.parseFrom` on 64 MB of them kept 2,192 MB of heap, so one call could end a server that has 2 GB.

| option | |
|---|---|
| A smaller limit on bytes alone (not built) | A client may send 18 MB, a full batch and the largest change, and that would still be 600 MB |
| Parse one change at a time (not built) | Changes every handler, and the items can hide a level further down |
| **Count on the wire first** | `RequestScreen` walks the bytes with the message's descriptor, and makes no object |

A request of the `Data` or `Admin` service has at most 24 MB and 2 million parts: messages, strings, and fields that we do not know,
which protobuf keeps. The most that our client sends in a batch is about 1.4 million, by arithmetic, and a table's split keys are 1 million.
A request of up to 4 MB cannot hold too many, so the usual ones are not walked. A stream that calls share takes nothing larger.

**What it does not do.** A request at the limit still took 141 MB, which is too much for a heap of 256 MB. gRPC still gathers up to 64 MB, off the heap, before we see it.
Calls between nodes are not screened, since refusing one could stop a recovery for good; keeping strangers from those takes authentication.
