# A server gives up rather than repairs

Most of the server's hazards (3, 5, 6 and 12 in docs/internals/hazards.md) are a server that carried on after something failed.
All of this was decided by reasoning; the alternatives were not built.

## One way to fail

Everything that a server knows hangs from one `Incarnation`, and all its threads belong to one `Lifetime`. A failed
append, a dismissal, a file report that is refused, or an unexpected exception on any of those threads ends it. It
deletes nothing and tells the coordinator, and the process joins again with nothing. Opening a new log and carrying on
would save a recovery, but the server would have to find out which of its last appends had landed, which is a recovery.
Exiting the process would need a supervisor, and lose the compiled code that makes the next replay quick.

Failures that change nothing do not end it: a flush or compaction that storage refused is tried again, and a failed
open or split is reported. The price is that a bug which throws in every flush or compaction of one shard would end each
of its owners in turn. We took that over serving from memory that may be half changed.

## Commands name states

Each command says where an epoch should end up, so a repeat finds the first one's work. An epoch that was told to close
is remembered until the coordinator says that no open below it is wanted. Three cases needed a decision:

- *A close during an open* is done at once. The epoch has no edits, and the pieces stay in the shard's record.
- *An open of a later epoch* replaces one that never served, and is refused if one has: that one may hold edits which
  the later epoch's files lack.
- *A failed open* stays failed until a reply has said so. Starting again on each poll would hide a failure that takes
  longer than the coordinator waits.

## Bounds

An edit is in the log, then written to a file, then recorded. Memory is freed at the second step, so serving needs no
coordinator; the log is trimmed, and a close is done, only at the third. The server keeps one total for each run of edits
between flushes, not an entry for each edit.

| bound | flush | refuse writes |
|---|---|---|
| memory tables | the largest, at 30% of the heap | at 40% |
| length of the log | every shard that holds on to its start | at twice the threshold |
| one shard's edits | at 64 MB | that shard, at four times |
| age of an edit | at 30 minutes | never |
| files of a shard | compact | that shard, at 64 |
| requests in flight | | by their bytes |

Replayed edits do not count towards a shard's limit, or a busy shard would come back from a recovery refusing writes. A
replay may take half of the free memory and spills the rest. Flushes do not queue: each is chosen when a thread is free,
and those that a move waits for have threads of their own.

Not in these sums: the outcomes that shards remember for retries, which are bounded for each shard but not for the
server, and the schemas of dropped tables, which stay until the incarnation ends.
