# The loss of the coordinators' log went unnoticed until none could start

Id: N6. Status: fixed.

Found by: the project's own runs with destroyed disks. A review of the journal at `67bf8071` listed it.

**How it showed.** All three copies of a segment under `procedures/` were destroyed. `refloat check` found nothing wrong. After the next restart no coordinator could start, so every table was lost, though its files were whole.

**Cause.** `check` looked only at what shards need. `Snapshotter` builds each snapshot from the last one and the log, so it failed for ever, while the state lay whole in the same process.

**Fix.** `check` lists lost names under `procedures/`. Every 10 s, `LogRescue` asks whether storage has lost such a name, no longer lists one, or has given the snapshotter a damaged log.
If so, the core copies its ledger just after an append. The ledger runs ahead of the log, so the copy is stored only once that append is durable. The snapshotter then reads it back, and drops all before it in the usual way.

To store it on the core's thread would need no copy, but would hold up recoveries just when file nodes are dead. To take every snapshot from memory would give up the proof that the log can be replayed.

At first it raised the alarm before that append, so a deposed coordinator took what its successor had dropped for a loss (`SnapshotsTest.aDeposedProcessDoesNotTakeWhatItsSuccessorDroppedForALoss`).

**Test.** `StoreOnOldDisksTest.aCoordinatorReportsThatItsOwnLogIsLostAndSavesItsStateAnew` was seen to fail.

**Cost.** Three listings every 10 s. After such a loss, the core stops once to copy its state. If no coordinator ran on until then, no copy of the state was left. From version 11 [the twin log](../decisions/twin-log.md) has one.
