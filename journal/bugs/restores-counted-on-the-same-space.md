# Two restores counted on the same space

Status: fixed.

**How it showed.** Two backups of 200 kB were restored at once under a limit of 300 kB, and both completed. A clone or a load could take the same space too.

**Cause.** A restore was judged before its copying, and counted for nothing until it had made its table.

**Fix.** Its durable record of progress names its table, and is written in the turn of the core that judges it. Until the table exists its bytes count as a staged load's do. Judging again at the end would have been simpler, but would throw hours of copying away.

**Also.** The undo that `table drop` prints is a clone, which a limit refused, though `undrop` always works. A clone of a drop's snapshot under its old name is now an undrop.

**Test.** Two in `TenantLimitsTest`, seen to fail.
