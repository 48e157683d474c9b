# The pause of a move, split or merge

**Problem.** Keys may pause for at most 100 ms at p99. Twenty of each had seemed to meet that. A hundred **do not**:

    ./refloat drill pauses --seed 1

| at `48404b2`, ms | move | split | merge | no operation |
|---|---|---|---|---|
| median | 51 | 46 | 55 | 7 |
| p99 | **121** | **109** | **118** | 19 |

The eight longest all fell in the first 13 s of operations, while 31 fresh JVMs kept the machine 85% busy.

## Where it goes

Temporary log lines gave these medians for each step, in ms:

| step | first 60 operations | last 60 |
|---|---|---|
| stop writes, and wait for the last to be durable | 3 | 1 |
| create the last file's copies | 7 | 3 |
| write and sync them | 6 | 3 |
| commit the file in the catalog | 16 | 7 |
| record the file | 13 | 5 |
| answer the close; record it and the assignment; send the open | 17 | 7 |
| look the files up, and read their ends | 18 | 7 |
| the client's last waiting request is answered | 13 | 7 |
| the pause | 89 | 42 |

No step stands out. It is a chain of five syncs and a dozen calls, each twice as slow while the code is cold.

## Tried

- A flush looked up and read back the file that it had just written. It now takes the footer from the writer and the
  locator from the commit.
- Opening read the footer, and then the checkpoint; the first get read the top index, a filter and an index. One read of the
  file's last 16 KB now brings them all when they fit (`CachedFileTail`). Tests count the reads saved. No run shows a
  shorter pause for either: the spread between runs is larger than a few calls.
- Only the quick compiler (`--each 20 --jvm-option=-XX:TieredStopAtLevel=1`): longest 118, 103 and 141 ms. No gain.
- Compiling after 16 calls rather than 200 (`-XX:Tier3InvocationThreshold=16` and its kin): 210, 111 and 124 ms. Worse.

## Reasoned, not built

- A spare segment for the last file, its locator in the open, and its report in the answer to the close would save about
  7, 8 and 13 ms when cold. That would only just meet the target.
- Real slack needs no last file at all. The few edits since the first flush could travel in the answer to the close, and stay
  in the shard's record until the next flush. That removes about half of the chain, and adds a kind of content to the state.
