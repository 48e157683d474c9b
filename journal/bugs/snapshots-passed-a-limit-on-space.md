# An owner's snapshots passed its limit on space without bound (NL1)

An independent test of grants and limits at `482bd396` found it. Under a limit of 10 MB, an owner restored a backup of 8 MB, took a snapshot, dropped the table, and began again. After five rounds `limit list` showed 48 MB of 10.

**Cause.** What only snapshots hold is measured in the background, and reached the durable state only as a list of full tables. With no live table that list is empty, and restores, loads and clones are judged by the durable state.

**Fix.** The limit records the measured bytes, and `TableSpace` adds them. A clone or an undo may bring back those very files, so it is charged only for what exceeds them. A flag for "reached" was not taken, since it allows nearly twice the limit.

**Cost.** One more field in the rules, at cluster version 13, and a record whenever the measurement changes, which is at most once a second. A restore that begins within a second of the drop is not held against the snapshot, but the next one is.

**Test.** `OwnerShareTest.aSnapshotOfADroppedTableLeavesLessRoomForALoadButCanBeCloned`.
