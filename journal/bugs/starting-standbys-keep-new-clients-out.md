# Standbys that cannot reach their storage kept new clients out

Id: K40. Status: fixed.

Found by: a tester, with real processes, who attacked the second fix for K39.

**How it showed.** Two of three coordinators were started while they could not reach the catalog. Every *new* client then failed with "no coordinator said where the table is", though the active coordinator and the servers worked.

**Cause.** It came with [the fix for a stray coordinator](coordinator-on-the-wrong-storage.md). A new client saw the same in both cases: one coordinator that names a cluster, and two that name none.

**Fix.** Every coordinator now says at which addresses it looks for its storage. One that is still starting votes *for* a cluster whose coordinator has one of those addresses too, and otherwise against it.
A read or write that fails for such a doubt now says so, and names the addresses.

**Tests.** `StrangersTest.standbysThatCannotReachTheirStorageKeepNoNewClientOut` and `standbysThatWaitForTheSameStorageOutvoteAStray` fail without the fix.

**Cost.** A new field in the protocol. Addresses are compared as text, so a starting coordinator whose `--catalog` spells every member differently still votes against. And two storages that are both called `localhost` look the same.
