# A leader of the catalog that few can call stays

Id: N32. Status: fixed.

Found by: the fix of [F12](catalog-leader-that-nobody-can-call.md), which left it.

**How it shows.** A firewall lets only one of two followers call the leader, and a client reaches only the other. It is not served.

**Cause.** A leader gives way only to a majority that cannot call it, and a call was relayed only straight to the leader.

**Fix.** A member that cannot connect to the leader asks the others which of them can, and passes the call to the first. That hop has a method name of its own, so no call goes round in a circle, and an older member just refuses it.
To have the leader give way to a minority would let one bad member unseat every leader.

**Cost.** Each such call takes a small one to every member. Where packets are dropped and not rejected, it first waits for the connection to time out.

**Test.** `CatalogGroupTest.aClientIsServedThoughOnlyAMemberOutOfItsReachCanCallTheLeader` was an expected failure until the fix. It is skipped if another member comes to lead, as can happen by chance.
