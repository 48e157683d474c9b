# What was hidden for its age never comes back

## The problem

A read hides a cell if the [cluster's time](cluster-time.md) says that it has expired. Nothing recorded that, so the cell stayed hidden only if no later owner of its shard ever had an earlier time.
We had tried to arrange this among the clocks: a cold start closed the marks and waited, and a new owner refused until its time was durable. Each rule left a case, or cost availability.

- Servers that were suspended together agreed on an earlier time, and showed the cell again ([C95](../bugs/servers-suspended-together-bring-a-cell-back.md)).
- So did every server, once most wall clocks had gone back ([C4](../bugs/timestamps-without-right-clocks.md)).
- Closed marks stopped servers whose coordinator had died ([C50](../bugs/unfinished-cold-start-stops-tables-with-an-age.md)), and slow marks stopped all of them ([C92](../bugs/slow-disks-stop-tables-with-an-age.md)).

A delete has none of these troubles, because it is in the log, and the fence says what the log holds. Expiry should rest on the same two things.

## The rule

A *horizon* is a tombstone by timestamp. It names a family, a range of rows and a timestamp, and hides the puts below that timestamp which were written before it.

**No answer leaves out an expired cell, and no rewrite drops one, before a horizon that hides it is durable.**

A horizon is an edit of its shard (`HorizonKeeper`). It has an epoch and a counter, is replayed like any edit, and is kept in the write history that every run and sorted file carries.
So closes, recoveries, second deaths, trimmed logs, checkpoints, splits and merges hand it on by code that was there already. The coordinator and the protocol know nothing of it.

| a shard logs one when | by which time |
|---|---|
| A get, scan, condition or increment meets an expired cell that no horizon of this epoch covers. A read's append takes the place of its confirmation. A change's horizon goes into the log just before it | The confirmed time, read afresh under the shard's lock |
| A compaction begins | The agreed time, which lags by a minute or two |
| The time steps back | The line that it leaves |
| It opens with data and has never had one, as after an upgrade | The confirmed time. No request waits for this |

A horizon never lies ahead of the time, so **an heir waits for nothing**. Its first read that meets an expired cell syncs the log once, beside whatever else is being appended.

## Options

The main job is to bring a rack back within 0.5 s of the fault, on tables with a limit on age. The waits below follow from each design. Only the last was built.

| option | an heir waits | other costs |
|---|---|---|
| Each server logs its horizons as they will be 1 s later. The coordinator collects them from closes and fenced logs, and sends them with every open. This was the plan, and it had a model | Until that second is over: up to 1 s, and 0.5 s on average, from the fault | The coordinator must read the end of each dead log before any open, and record it before any trim. A cold start or step back needs a new period in every family. One server's wrong horizon reaches every table |
| The same with a lead of 0.1 s | Nothing after a silent fault, up to 0.1 s after a kill | All of the above, and ten syncs a second on a server that only reads |
| The same, but the heir hides by the logged horizon at once | Nothing | Cells are up to 1 s early after every crash |
| The same, but the heir waits only in reads that meet a cell of that last second | Up to 1 s in those reads | Every path that hides cells needs two times. A scan of a whole series always meets such a cell |
| Log a tombstone for each cell that a read finds expired | Nothing | A scan of a million expired cells writes a million tombstones |
| **A horizon is an edit of its shard, logged only when a cell needs it** | Nothing | Below |

## What it costs

- A read that meets a cell which has expired since its shard's last horizon waits for a sync, and not only for a round trip. Reads of recent cells, and those whose range of timestamps begins above the limit, log nothing. At worst every read syncs, in shared appends, as on HDFS.
- Such a read, or a compaction, leaves its shard with an edit to flush. An otherwise idle shard then gains one small file.
- On full disks those reads go on, and each horizon takes some tens of bytes of the reserve, as the appends of idle servers do. Nothing bounds that but the number of cells that expire.
- A shard that is closing can log nothing, so it refuses those reads, and the client tries the next owner.
- A flush keeps expired cells that no horizon covers. The next compaction drops them.
- A cell that a wrong clock made expire early is gone for good once a horizon covers it. Before, it showed again when the clock was mended, unless a rewrite had reached it.
- Edits have a second format, and the history block of a sorted file or run may begin with horizons.

A cell that has expired, but that no answer has left out, may still be shown by an owner whose time is behind. That is late expiry, which the clocks must bound.

## What was not obvious

1. **No periods are needed.** After a step back new cells have timestamps below the old horizons. The plan told them apart by a tag, which every server would have had to learn in order. But each cell has its sequence already, and a tombstone spares what comes after it.
2. **A horizon needs its range.** Epochs order the edits of one row, and not those of two shards. A shard with an old epoch can take a put after its neighbour, with a newer epoch, has logged a horizon. Without the range, a merge would lose that put.
3. **It is not enough to check the cell that a read meets.** A read stops at a column's first expired version. That one may be covered, while a later put with a lower timestamp lies unseen behind it. So a shard keeps, for each family, a timestamp below which *all* its puts are covered, and a put below it lowers it.
4. **A read cannot log the time by which it read.** The time may have stepped back since, and puts may have followed. The horizon goes by a fresh reading under the lock, and a read that this does not cover is sent again.
5. **Rewrites hide cells too.** A flush dropped an expired version whose predecessor, with the same timestamp, lay in an older file. After a step back the replaced value was the answer.
6. **A limit that is being raised ends at each server's confirmed time**, so what it hides needs a horizon like any other.
7. **On full disks a flush was meant to make room.** So every shard with a horizon wrote a file every few seconds, which no compaction could merge, out of the reserve that a drop needs. Horizons alone now cause no such flush (`FullStorageTest`).

## Data from `eca08f7b`

Its servers logged nothing, but hid no cell by a time more than 3 s past the last record or mark. The first cold start gives out no earlier time, and each shard logs a horizon within a tenth of a second of opening.
A shard that stays offline from the upgrade until after a step back has only the old guarantee.

## How it is checked

`HorizonsTest` takes one shard through each kind of hand-over while its clock goes back. `AnyClocksRun`, in every seed of the simulation, lets any number of clocks stop, leap, run fast or be set back,
and then at once moves, splits, merges or recovers the shards, or restarts everything. Its verdict uses no clock. `ColdStartRun` no longer excuses a cell that comes back under a wrong majority.

| run | result |
|---|---|
| `AnyClocksRun` against `eca08f7b`, 100 seeds from 7302000 | A cell came back in 59 |
| The same with horizons (`drill simulation --only expiry`), 400 seeds from 7302000 | In none |
| The planted bug `hide-before-logging`: a read does not wait for its horizon | Caught at seed 51. It takes a crash between the answer and the append, and an heir whose time is behind |
| The planted bug `horizons-forgotten-in-files` | Caught at seed 1 |
| 300 wide seeds (100 from 7301000, 200 from 7304000), and 150 plain ones from 7303000 | All passed |
| C95's seed 4100637 | Passed, which proves little, since any change gives a seed another schedule |
| `drill chaos --minutes 2` with real processes, seed 1058113112 | Passed |

The cost to reads that need a horizon has not been timed.
