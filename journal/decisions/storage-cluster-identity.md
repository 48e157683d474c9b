# Strangers, and logs that are missing or short

## The problem

An independent review started one server with the `--catalog` of another file service, as an operator might with a staging
cluster's settings. It joined, was given shards, and acknowledged writes into a log that its own cluster could not see. When it died,
the coordinator fenced that log's name, which made an empty log, and the heirs opened the shards with nothing in them.
Of 256 acknowledged writes a scan found 171, and no node logged an error.

There were two faults. Nothing asked whether a peer belonged to the cluster. And a log that had to exist was taken for an empty one.

The first is wider than the case that showed it. Every cluster numbers its shards and incarnations from 1, and local clusters give their
nodes the same names. So any process at an address that has been used again could be believed: a client could write into another cluster's
shard 3, and a fence could take another cluster's "file-node-1 has no such copy" as evidence.

## Where the identity comes from

It is the id of shared storage (`SharedStorage.clusterId`), since storage is the one thing that lasts. The file service already
drew a random number when its catalog was new, and that is now the id. An id in the coordinator's log would have been no use to file nodes, and
could not show that a server's *storage* is the wrong one.

File nodes already kept it in their folders. Catalog members now do too, outside Raft's log, so that they know it before they
compare logs with anyone. Otherwise a disk from an earlier cluster at the same addresses could have the longest log, and be copied by all.

## How it is checked

| option | verdict |
|---|---|
| Compare ids when a server joins | It cures the one case, and none of the others |
| A field in every request | Some forty messages, and each new one could forget it. Stamping a request also copies it |
| A header on every call, checked by one interceptor (`ClusterGuard`) | Chosen. It covers every service, streams too, and a stream pays for it once |

The other choice was what a caller should make of the refusal. A new kind of error would have needed handling in the client, the failure
detector, the sealer and the catalog's client. But a stranger at an address proves just what a refused connection does: the request reached
none of our processes, and ours does not listen there. So `WrongClusterException` *is* a refused connection, with a message that names both
clusters, and every caller already does the right thing. Both ends log it once.

A call that names no cluster is accepted, because that is how a client or a new disk learns the id. This is a guard against slips; TLS is
the guard against attackers. A file node with a new disk refuses calls that do name one until it has joined, lest it take in copies for a
cluster that it then turns out not to belong to.

A coordinator has no disk and no second source, so with the wrong storage it is simply a coordinator of the wrong cluster. Servers and running
clients refuse it, and a new client [compares it with the others of its list](../bugs/coordinator-on-the-wrong-storage.md). If it alone answers, and has a server of its own, that client cannot know better. `--cluster-id` closes that, by refusing to start.

## A log that is missing or short

A server is given shards only after it has made its log. So the coordinator now fences a dead server's log with `fenceExistingLog`
whenever a shard depends on it. If it is missing, the coordinator logs an error and keeps trying, and the shards stay offline. They come back if the
log is restored. If the operator gives up and drops their tables, the recovery ends.

A log that has lost its *end* is harder, because a fence reports where the log ends, and has nothing to compare that with. An earlier review
noted that nothing would ever notice. Counters show a gap only if something follows it.

| option | verdict |
|---|---|
| Tell a second party about each append before acknowledging it | Complete, but every write would wait for another round trip, for a failure that is outside the fault model |
| Record the end in the procedure log now and then | It survives a change of coordinator, but costs a record for each server each time, and is as stale as that interval |
| Put the end in each heartbeat | Chosen. It costs nothing, and is at most a quarter of a second old |

If the fenced log is shorter than the server last said, the coordinator adds the lost entries to the dead log's tail as one more stretch.
Every heir then fails to read it, with the error that it already had for a stretch that ends early. So no format changed. Only entries with edits count: the loss
of an idle server's empty probes should not take shards offline.

This second line of defence does not see the last quarter of a second, and sees nothing if the active coordinator dies together with the server.
Both need storage to have lost acknowledged bytes first, which takes two bad disks among a segment's copies.

We looked again at whether that gap can be closed. **Within the fault model there is no gap.** An entry is acknowledged only when every copy has synced it. A fence then believes a node that has run ever since it made its copy,
or else takes the longer of two copies, and one bad disk cannot shorten both. The Spin models and the simulation's `OLD_DISK_RETURNS_FIRST` check just that, with no help from heartbeats.

Beyond the fault model it cannot be closed for less than another copy. Take two histories, one in which the server died just before an append, and one in which it acknowledged the append, died, and all copies then lost it. To tell them apart, something
that survives must have heard of the append *before* it was acknowledged. That is one more synchronous replica, if only of a number, and one more bad disk would defeat it in the same way. Clients do know what they were told, but they may be gone too.
