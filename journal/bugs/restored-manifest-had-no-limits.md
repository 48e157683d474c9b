# A restore made tables that could not have been created

Id: RD20. Status: fixed.

Found by: an independent test of the guards at `67bf8071`, as a lead. A test then showed it.

**How it showed.** A manifest that had been made by hand gave a family a name of 70,000 characters, or no versions. After one with the highest epoch, that cluster's own backups would have been refused.

**Cause.** A manifest's families were only checked against each other. Its epoch had a fixed limit, which the restoring cluster then passed.

**Fix.** Families are held to the limits of a new table, which are older than backups. A table may have none. The limit on the epoch rises by one each microsecond, since a lower fixed one would have the same edge.

**Tests.** Both of `RestoredManifestTest` failed without the fix.

**Cost.** None.
