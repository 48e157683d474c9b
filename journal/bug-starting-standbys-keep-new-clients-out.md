# Standbys that cannot reach their storage keep new clients out

Id: K40. Status: open.

Found by: a tester, with real processes, who attacked the second fix for K39.

## What a user sees

If two of three coordinators are started while they cannot reach the catalog, every *new* client fails with "no coordinator said where the table is", though the active coordinator and the servers work.
Clients that are already connected go on. Stop those two, mend their link, or give new clients only the active one's address.

## What is known

It came with [the fix for a stray coordinator](bug-coordinator-on-the-wrong-storage.md). A new client sees the same in both cases: one coordinator that names a cluster, and two that name none.
We kept the fix, since the old bug read and wrote another cluster's rows, and a refusal is better than that.

The cure that is left to try gives the client more to go by. A coordinator that is starting would name its `--cluster-id`, or the catalog that it waits for, and count against a cluster only if that differs.

`StrangersTest.standbysThatCannotReachTheirStorageKeepNoNewClientOut` is expected to fail.
