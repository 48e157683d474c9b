# Without a majority of right clocks, timestamps are wrong

Id: C1, C4, C5, C6 (what is left of them). Status: open.

Found by: the independent hunt at `0c425d1a`.

No wall clock can [make a cell that a server stamped expire early](wrong-clocks-erased-cells.md) any more. But the true time is known only from wall clocks, and three things remain when most of them are wrong or away.

## What a user sees

If everything starts while most machines' clocks are wrong or switched off, or most clocks are wrong alike for over a minute, the timestamps that servers pick are off, and a row that was written while they were ahead keeps them ahead.
A column in which clients choose some timestamps and servers others may then give the wrong one as its newest, and a cell that a client stamped may expire early.
Keep most machines' clocks right, start the nodes only once their clocks are set, and look whether `refloat status` says that the time is in doubt.

## Why there is no cure

In each case the cluster sees exactly what it sees in another, in which it must do what it does. The tests are in `RunningTimeTest`, and assert how far each goes wrong.

| what happens | it looks just like | test |
|---|---|---|
| Most clocks are ahead at a cold start, or for over a minute. Timestamps are ahead, and stay so in the rows that were written, until the true time has caught up | A long outage, or clocks that have been mended. A row's timestamps cannot go back afterwards, or a later put would hide behind an earlier one | `aRowThatWasStampedAheadGetsTrueTimestampsOnceTheClockIsMended` |
| After an outage no majority of right clocks is up, and [no writer shows one](#writers-clocks-had-no-say-c5). Timestamps are behind by its length, until there is one, or the operator vouches for the rest with `--trust-clocks` | A short outage, after which the machines that are up are ahead. To believe them would cause the case above, which does not heal | `butNotForAWriterWhoseClockDiffers` |
| Most clocks are ahead, and the cluster is shown no clock that is right. A cell that brings a true timestamp expires early. That needs a client whose clock is ahead too and whose timestamps come from elsewhere, or a caller that shows no clock behind a gateway that is ahead, or `eca08f7b`'s client | Right clocks, and a load of data that is so much older. Every message and every clock reads the same in both, and there the put must be taken and its cell must expire. Wherever a clock that is shown disagrees, [the put is refused](#a-young-cell-was-acknowledged-and-expired-early-c4) | `aCellWithATrueTimestampOutlastsClocksThatAreAllAheadWithItsClients` |

A fourth case was listed here: an expired cell showed again when most clocks went back, and that seemed the price of keeping new cells. The argument overlooked that old and new cells differ in their sequence. [Horizons](../decisions/horizons.md) cured it (`anExpiredCellStaysHiddenWhenAllClocksGoBack`).

We made the second case smaller by letting file nodes and standbys vote, and by stepping to [what most clocks have reached](../decisions/anchored-clocks.md#the-vote). Members of the catalog and the nodes of HDFS do not.

## Parts that had a cure after all

### A whole shard stayed ahead (C1, C6)

A shard picked each timestamp above every earlier one. One put under clocks that were two hours ahead so kept all of its rows ahead for two hours, though [order is promised only within a row](../runs/independent-test-of-time.md#the-arguments-that-no-cure-exists).

| option | verdict |
|---|---|
| Remember the rows that were stamped ahead | Nobody knows at the time that they are. It would be a table of all rows |
| A floor for each of some hundred buckets of rows | A new stored form, and a busy shard fills every bucket within a second |
| Read the row before every put | It would make every blind put wait for storage |
| **Read it only while the shard's floor is over 10 s ahead of the time** | Taken (`TimestampPicker`). Otherwise it costs one comparison, and nothing new is stored |

The put is then stamped above every version in its row that the shard's floor was above, whoever stamped it, so no read gives another newest version than before.
The last 16 rows are remembered, so a busy wide row is read once. Changes that bring their own timestamps read nothing. A row with over 32 MB that lie ahead takes the shard's floor.

The 10 s are twice the promised error. Up to there one timestamp can be both true and above all earlier ones, and the shard's floor gives it. Beyond, a row that was stamped ahead can have only one of the two.
It keeps its order while it holds a cell that lies ahead, and gets true timestamps once those are deleted. Only visible cells count, since a tombstone would make the answer depend on compactions.

Tests: `RunningTimeTest.aMachineThatStartedWithItsClockAheadGivesTrueTimestampsOnceItIsMended`, which was the known bug's, and `DataModelTest.onlyTheRowsThatWereStampedAheadStayAhead`.

### A young cell was acknowledged and expired early (C4)

We had argued that this looks like a load of old data. It does not: every write carries its client's wall clock, by which old data is old and this cell is new.
Nobody can tell whose clock is right, but either way the cell would not last as its client expects.

Our first cure refused only a cell that had expired on arrival. [An independent reader](../runs/promise-check-version-6.md#the-arguments-that-no-cure-exists) showed that this was too little. Expiry follows a step only after some minutes, and puts were taken and lost in between. Nor did it help against a step that is shorter than the limit.

| option | verdict |
|---|---|
| Compare with the time of timestamps too | Leaves every step that is shorter than the limit |
| Work out from the steps when the cell will expire | Exact, but a line is remembered only for one limit, so it spares just the first seconds after a step |
| Allow a lag of some part of the limit | A hundredth of a year is over three days of cells |
| Store the lag with the cell, and keep it longer | A new stored form, and expiry would no longer be in the order of timestamps, on which horizons and skipped blocks rest |
| **Refuse a client's own timestamp in a family with a limit on age, while its clock is over 10 s behind** | Taken (`EditBuilder.requireAgreedAge`). Only a cell that is past the limit by the client's clock too is let through |

So an acknowledged cell lasts until it is as old as its limit by its client's clock, less 10 s. If the put comes after a step, the clocks agreed. If it comes before, its line is remembered for a whole limit after the step.
A timestamp in the future counts as of its put here: such a cell lasts its whole limit, but a later step can take its lead. The 10 s are what two clocks may differ by when both are within the promised 5 s.

A request that was held up looks the same, so the refusal is one that clients retry, each time with a new reading of their clock. We looked for neighbours and found three:

- **A gateway** showed its own clock, which is likely to be wrong with the cluster's. Google's Java client stamps its cells and says when each attempt began, so the gateway now passes that clock on. Its caller is told `UNAVAILABLE` at once, with the reason.
- **A limit that is given later** would have expired young cells that were put while there was none. So the client compares the cluster's time with its own before it lowers an age. If it is behind, it refuses (`AgeLimitCheck`).
  At first it scanned the family, and refused only if it found such a cell. An independent reader then put one while the alteration waited for its lock (`aCellThatIsPutWhileALimitWaitsForItsTurnIsRefusedOrLasts`).
  Cells that servers stamped are in no danger, and `Admin.trustingClusterTime` is for whoever knows that there are no others. Bigtable's admin calls show no clock, so there it is the gateway's.
- The lag was worked out when a call arrived, before a server that had just woken had caught up. It is now worked out under the shard's lock.

The price is that one client or gateway whose clock is over 10 s slow gets errors, where it got cells that lived that much less. A gateway's slow clock does not matter to callers that show their own.

Tests: `RunningTimeTest` has `aCellThatOnlyItsClientTakesForYoungIsRefusedButOldDataIsNot`, `aCellThatAClientStampedIsRefusedOrLastsItsLimitThoughAllClocksAreAhead` and `noLimitOnAgeIsGivenWhileAllClocksAreAheadOfTheOperators`.
The gateway's is `CallersClockTest.aPutThatWouldExpireSoonerThanItsCallerExpectsIsRefused`.

### Writers' clocks had no say (C5)

We had argued that with half of the machines up, two right clocks after a long outage send the same messages as two wrong ones after a short one. A review at `67bf8071` saw that this left out the writer, whose clock is in every write.

From version 9 the coordinator tells servers when its time is in doubt. A server then stamps by its wall clock, once a writer on another machine has shown the same time, and so have most machines that answer. It already did that after a suspension.
We gave writers no vote on a step, since that is recorded for the whole cluster. A stamp that is ahead of the cluster's time expires nothing early.

The cost is that rows are stamped ahead if the writer and most running machines are all ahead alike.
`halfOfTheMachinesGiveTrueTimestampsAfterAnOutage` and `norAreTheyIfOneOfTheNewMachinesStaysAway` were seen to fail without it.

### A limit that comes after the cell (C4)

[The next reader](../runs/promise-check-version-7.md#the-cures-and-what-is-left) showed that to ask the operator's clock is not enough. It may be ahead with the cluster's while the writers' are right, or the time may step while the alteration waits. Nothing guarded a restore.

So we listed every way in which a timestamp gets into a cluster, and not the operations that can expire it. A cell whose writer agreed with the cluster is safe from any later limit or step, because its [line](../decisions/cluster-time.md#how-it-works) is remembered. That leaves these:

| it comes from a clock that is over 10 s behind, by | what happens |
|---|---|
| a put to a family with a limit | It is refused, as above |
| a put to a family with none | It is taken. The shard first logs a `WriterLag`: how far behind, and until when. Any later limit goes by that clock, until it has passed since that put |
| a bulk load with timestamps, or the restore of a backup | It is refused, with or without a limit. Both are rare, and can be repeated |

A clone, a snapshot's restore and an undo need no rule, since they bring no new timestamps. The lines are the cluster's, and the lags are in the files.
A lag is stored with the [horizons](../decisions/horizons.md), so it is inherited as they are. A writer that stays behind costs each of its shards one small edit a second.

| option for the put | verdict |
|---|---|
| Refuse it too | Three lines, and one rule. But Google's Java client stamps every cell, so a slow clock would stop its writes to tables in which nothing ever expires |
| Add the writer's clock to the cluster's lines | No new stored form, but one slow client would hold up expiry in every table |
| Record it in the family's schema | The put would wait for a coordinator |
| Have shards refuse the alteration | It needs a second phase, since puts go on meanwhile. A lag of 11 s would bar a limit of a year for a year |
| **Log it in the shard, and expire that much later** | Taken. Nobody can tell whose clock was right, so expiry is either late or early, and late loses nothing |

We found four neighbours while building it:

- **A backup leaves its cluster's lines behind.** The source stamped two hours behind, was mended and backed up, and a sound cluster found those cells two hours old. So a restored table keeps the source's steps in its schema (`InheritedSteps`).
  To let no cell age in a backup would need no clock at all, but would keep data for months past its limit after every restore of an old one.
- **Raising the limit** ends the old one by the cluster's time, which would have taken the cell after all. So ended limits heed the lag too. No horizon covers what they hide, so there the lag reaches only its own rows, or a merge would bring cells back.
- **A shard that is opening** may write files before it has read all lags. Those rewrites drop nothing for its age.
- **Once the clocks are mended** the lag would count twice. A step back is therefore taken off it.

The price is that the shard's other cells of that family expire late by the lag too, once. A put that was held up for over 10 s looks like a slow clock.
A limit that is raised after the mending, but before the true time has reached the wrong one, still heeds the whole lag. It may then keep cells that had expired and that no read had met.

Lags are logged from version 8 on. For earlier cells the operator's clock is the only one left to ask, so `AgeLimitCheck` stays.
If that is wrong alike, they look like cells that are so much older. So does a backup that such an operator restores: every byte and every clock is as for a backup of that age. Both belong to the third row of the first table.
A backup that is made while the source is still behind belongs to the second: it has every byte of a backup that is so much older. An operator whose clock is ahead of the source's proves nothing. To believe one fast clock would stop expiry in the restored table, and to refuse would leave no backup.
In each case the backup stays whole, and `--max-age` gets its cells back.

`LaggingWritersTest` has the cases.

## Attempts to break it

An independent reviewer read the four arguments, and found no way round them. Two narrower cases were listed here as known from reading. Both have been reproduced, and have their own pages: [a server whose clocks stood still](stopped-clocks-expire-cells-early.md), and [time that nothing could record](unrecorded-time-brings-cells-back.md).
