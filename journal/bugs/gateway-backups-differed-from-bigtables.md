# A restored backup had lost its older cells, and backups were listed oldest first

Id: GW5, GW9 (AS4). Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A backup that was older than its family's limit on age restored an empty table. A program that restored the first of a list of dated backups got the oldest.

**Cause.** Both followed Refloat's snapshots. In Bigtable a restored table inherits no rule for garbage, and the newest backup comes first.

**Fix.** The clone has no limit on age, and a second operation lifts those on versions. If only that fails, the call ends `UNKNOWN` and says so. From cluster version 10 [the clone does both](restore-was-left-half-done.md). Lists go by time and name, which make a page's token. A damaged snapshot is no longer shown as `READY`, which has no test.

**Tests.** `BackupsTest.aRestoredTableHasEveryCellOfTheBackupAndNoRuleForGarbage` and `theNewestIsListedFirstOnPagesOfAnySize`, both seen to fail.

**Cost.** A restored table grows until its rules are set again.
