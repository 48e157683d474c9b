# `CreateBackup` outlasted its call

Id: AS11. Status: fixed.

Found by: a review of the code's assumptions at `67bf8071`. An independent test of the gateway confirmed it.

**How it showed.** Behind another operation the call ended `DEADLINE_EXCEEDED`, and the backup appeared later.

**Cause.** The API only starts the work, so clients give the call a minute. The gateway answered when the work was done.

**Fix.** After 5 s, or half of the call's time, it answers with an unfinished operation, and any gateway serves `GetOperation` for it. At first `GetBackup` [did not find it](waiting-backup-was-not-found.md) until it had its table's lock.
`RestoreTable` waits for no lock on the source table. It is still answered at its end, and [rolled back at its deadline](gateway-drop-ran-after-its-deadline.md).

**Tests.** The last two of the gateway's `BackupsTest`, both seen to fail.

**Cost.** None.
