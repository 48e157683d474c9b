# Each new table took writes under a limit that was already reached (VS3)

An independent test of limits at `d9e4c895` found it. A limit of 1 MB on `a.*` had refused puts for 10 s. Ten more tables were created and written at once, and 38 MB were acknowledged.

**Cause.** A limit goes by name, but servers went by a list of the full tables' ids, which the coordinator extends once a second. A creation, a clone, an undrop and a restore all give a new id.

**Fix.** Servers go by name too (`FullTables`). A limit is reached if it lists any table, or if snapshots alone fill it, which leaves no table to list.

**Not taken.** Recording the id together with the table's publication leaves a race, since rules reach servers with their next heartbeats. Refusing the creation would refuse what the manual allows, and would not cover the undrop of an admin.

**Cost.** A table that is created right after the drop that made room is refused until servers hear of that, as a truncated one is. So a drop now has limits judged at the next tick, and not at the next second. After a takeover it lasts until the servers have reported their logs. A write looks a name up in two maps, which are empty while no limit is reached. No format changes.

**Tests.** `TenantLimitsTest.aNewTableUnderALimitThatIsReachedTakesNoWrite`, whose two cases were seen to fail without the fix, and `FullTablesTest`.

**What is left.** When files pass from a dropped table to its snapshot, the limit can seem to have room for a second, until the snapshot is measured. From then on it counts, so that does not add up.
