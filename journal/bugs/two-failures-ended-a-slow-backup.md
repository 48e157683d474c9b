# Two failures far apart ended a slow backup

Id: RD19. Status: fixed.

Found by: an independent test of backups at `67bf8071`, as a lead. A test then showed it.

**How it showed.** A paced backup of one large file met two single failures, 15 minutes apart, and was rolled back.

**Cause.** The ten minutes for retries ran from the first failure until a whole batch had been copied. For the coordinator's own calls they never began anew.

**Fix.** The time between two failures counts for at most a minute, unless the attempt timed out (`RetryAllowance`). To begin anew after each long attempt would retry for ever a file that always fails at its end.

**Tests.** `BackupLimitsTest.twoFailuresFarApart…` failed without the fix.

**Cost.** A transfer whose attempts all fail slowly gets up to eleven of them.
