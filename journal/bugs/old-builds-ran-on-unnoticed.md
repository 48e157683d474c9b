# Old builds ran on unnoticed after finalizing

Id: RD26, RD27. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, as a lead. A test then showed it.

**How it showed.** An old member of the catalog ran on a log that had the new version, if its folder had not recorded that yet (RD26). `status` listed an old standby as live, though it can never take over (RD27).

**Cause.** The member left it to the others to turn it away, and they may all be old. The command showed each build, and compared none with the active version.

**Fix.** The member ends its process, with the reason. A failure like any other would only have made it rejoin. `status` warns of each node that is too old. Builds that are already released still lack the first check.

**Tests.** `StorageUpgradeTest.anOlderMemberStopsAlso…` and `StatusCommandTest` failed without the fixes.

**Cost.** None.
