# The history checker: make the workload easy, so that the check can be exact

The checker and its workloads were written from the brief, the documents and the client's public API, without
reading the code that they judge. [promises.md](../promises.md) lists what they check.

## The problem

Deciding linearizability is NP-complete in general, and the usual search is exponential in the number of calls that
overlap. Our main drill is the worst case: open-loop traffic goes on through a blackout, so a hot row collects
thousands of overlapping calls. `RowCheckTest.neverPassesARowThatItCannotDecide` shows the search giving up on a bad
row with only 41 overlapping writes.

## Options

| option | verdict |
|---|---|
| Search every row | Built, as `OrderSearch`. Exact, but see above |
| One writer for each row, with rising values | Not built. Linear, but it never has two writes racing on a row, and cannot be open-loop |
| Look only for known anomalies, such as stale reads | Not built. Fast, but it passes what nobody thought of |
| Give every write its own value, and keep kinds of write on separate rows | **Chosen** |

The last three bits of a key say what is done to the row, and each kind has an exact method:

- **Puts and reads.** Each read names its write, so the row is linearizable unless two writes, each with its reads,
  must each precede the other (Gibbons and Korach). One sort. A delete of some cells travels with a put of a new
  value, so hot wide rows stay in this class.
- **Check-and-puts only.** Each names the write before it, which gives the whole order. A failure says only "not
  this value"; since the workload expects only values that it has already seen, that means "the next write had
  happened".
- **Counters.** Always plus one, so each answer is a position. Increments with unknown outcomes are then
  interchangeable, and the earliest fills the lowest gap.
- **Everything mixed, with whole-row deletes.** "Nothing" is not a unique value, so these rows are searched. The
  workload allows three writes at a time in each, and one with an unknown outcome keeps its place for good.

The checker picks the method from a row's calls, not from its key, so a mistake in the workload costs a search or a
`DECIDED` violation and never a wrong pass. A scan becomes a read of every row in its range: of nothing, for the
rows that it left out. Operations on a table use the same search, in bursts of at most four with a look at the
table between them. With only a final look, each ambiguous split and merge would double the states (reasoned, not
measured).

Bulk rows stay out of the history, where 40 million would take 4 GB. They lie evenly within each shard, so a key
and its number follow from each other, and two bits for each row remember the outcome.

## Is the checker right?

- `RowCheckTest` compares it with trying every order, on 600,000 random histories of up to 8 calls in six mixes,
  good and bad. They agree on all.
- `LoadTest` runs the real client and the workloads, in the simulation, against a toy store written from the
  protocol's comments. With no flaw it passes through loss, duplicates and unknown outcomes. Each of 17 planted
  flaws is caught, under the promise that it breaks.

## Wrong guesses

- That races would leave enough conditions unmet. At 200 writes/s they did not, and a toy store that ignored one
  failed condition in ten passed. One check-and-put in five now expects a value that has been replaced.
- That outages could be measured on the table's first shards. After a split, a half that answers hides a half that
  does not. They are now measured between every pair of keys at which the table was ever cut.
- That deletes were watched well enough. Half removed nothing and many were overwritten unseen, so whether a lost one
  was caught depended on the schedule. Now only a row thought to exist is deleted, and the next write depends on its
  being gone. That flaw was then caught on 25 seeds of 25.
- That a shard is either answering or not. See the last run below: a trickle of answers hid writes that waited 70 s.
  Any request with no answer for 60 s is now a violation too.

## What it found first

- In the client, against the toy store: after a table was dropped and created again, a get failed with `NOT_FOUND`.
  Fixed; `LoadTest` keeps the seeds.
- On real processes (3 racks, 6 servers, flushes at 8 MB of log, a stream of operations, load average 140-190 on 32
  cores), from a throwaway driver. All but the last ended by killing and restarting every node between two full scans.

| faults | writes/s | acknowledged | wrong answers or losses | time |
|---|---|---|---|---|
| none | 3,000 | 263,727 | none | |
| 9 kills and pauses of servers and coordinators | 2,000 | 252,690 | none | longest outage 9 s |
| 12 of every role | 2,000 | 319,594 | none | longest outage 5 s |
| 11 of whole racks | 5,000 | 490,629 | none | requests timed out for 63 s after the traffic stopped |
| the same seed, 10 of whole racks | 5,000 | 483,553 | none | 48,653 writes timed out, the last 70 s after the final heal |

In the last two, some shards took only a trickle of writes long after every node was back. The cause was not known
when this was written.

## Speed

A made-up history of 40 million calls (1.9 GB on disk), a fifth of them on rows with 30,000 calls in flight, in a
heap of 1 GB, at a load average of 4 on 32 cores: **7.3 s** on 8 threads, 46 s on one. One run of each.

    ./dev mvn -q -pl drill -am test-compile && ./refloat --help
    lib=$(ls -td target/builds/*/lib | head -1)
    java -Xmx1g -cp "testing/drill/target/test-classes:$lib/*" io.refloat.drill.history.CheckSpeed 40 8

The heap needed is a 256th of the history for each thread, plus the hottest row and all scans.
