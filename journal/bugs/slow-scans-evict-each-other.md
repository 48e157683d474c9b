# Many slow scans through a gateway evicted each other

Id: G8. Status: fixed.

Found by: a tester of the gateway's fixes, with real processes.

**How it showed.** With more slow scans than a gateway had memory for, nearly none got anywhere. 450 from one machine got about 50 rows a second together, where 250 got 1,900. No answer was wrong or short.

**Cause.** A scan held a page of about 1 MB however slowly it was read, and counted as stalled once it had waited for its caller for 0.3 s in all. A new call then ended it, rather than be refused. It came back, and ended the next.

**Fix.** There are two parts.
- A call whose caller has taken 64 KB is forgiven its waits so far. So a call stays if in about five seconds its caller takes as much as the call holds, and a byte now and then is not enough.
- While over a third of the memory is in use, a scan's pages aim at 64 KB, beginning with one row. Otherwise the scans that now stay would fill the memory, and their machine's writes would be refused.

**Tests.** `CallMemoryTest.aNewCallIsRefusedRatherThanEndScansThatAreBeingRead` fails without the first part. `HostileCallerTest.aScanIsWholeWhileMemoryIsShort` checks that small pages leave no gap, but no test shows that they are small.
In one run of the program that first showed the bug, all 450 scans were whole after 49 s, which is some 2,700 rows a second.

**Cost.** While memory is short, fast scans make more calls to servers. A caller that keeps reading can keep its share of the memory for as long as its scans last.
