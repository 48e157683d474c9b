# A queued alteration undid the one before it

Id: E4. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A table was busy. One operator lifted a family's limit on age, and another raised its number of versions. Both
alterations completed, but the limit on age was back, and cells expired. Through the Bigtable gateway, an `update` that was queued behind a
`drop` brought the family back, and a second `create` replaced the first one's rule for garbage.

**Cause.** The command line and the gateway read the schema before they submitted, which is outside the table's lock. The command line copied the limits
that were not given into its request. The gateway checked there whether a family existed.

**Fix.** A request now carries only what was asked for: a `FamilyChange` has each limit or not, and may say that the family must exist or must not.
`AlterTable` merges it with the schema, and checks it again, once it has the lock. Java programs have `OperationRequest.changeFamilies`.
`alterTable` stays, and sets both limits, as it always said. The gateway now reads the families again for its reply.

No other command sends back what it has read, except `lost abandon --all`, whose paths the coordinator checks again.

**Tests.** `StoreCommandsTest.aQueuedAlterationDoesNotUndoTheOneBeforeIt` and
`TableAdminTest.queuedModificationsAreJudgedByTheFamiliesThatTheyFindAtTheirTurn` both failed on the code before the fix. `AlterationsTest` covers a
restart and the refusals. The hunt's reproduction `AlterUndoesAlter` now holds.

**Cost.** The protocol has a new field, `AlterTable.change_families`, which an older coordinator would ignore: upgrade coordinators first.
An alteration is stored under a new tag, and the old one is not read. A gateway's request that loses such a race ends `ABORTED`.

## Attempts to break it

An independent reviewer read `AlterTable` and `FamilyChange`, and found nothing. The check and the merge both run under the table's lock, and the merged limits are recorded in one change.
