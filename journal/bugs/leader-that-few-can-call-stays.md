# A leader of the catalog that few can call stays

Id: N32. Status: open.

Found by: the fix of [F12](catalog-leader-that-nobody-can-call.md), which left it.

**How it shows.** A firewall lets only one of two followers call the leader, and a client reaches only the other. It is not served.

**Cause.** A leader gives way only to a majority that cannot call it, and a call is relayed only straight to the leader. No fix has been tried.

**Test.** `CatalogGroupTest.aClientIsServedThoughOnlyAMemberOutOfItsReachCanCallTheLeader` is the expected failure. It is skipped if another member comes to lead, as can happen by chance. So a fix that changes the leader must take that assumption out.
