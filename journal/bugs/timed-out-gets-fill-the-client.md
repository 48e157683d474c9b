# Gets that have timed out fill the client

Id: HB6. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

At most 1,600 gets were awaited at once. Yet 14 s into one shard's outage, every put to another table on a healthy server failed, until the outage ended. With no fault, 16 threads with lists of 1,000 gets and a timeout of 100 ms got there in 6 s.

## Cause

`TableCalls.abandonedWhen` abandons only writes. The native client keeps each get for the connection's timeout, which is 20 minutes by default, and counts it against its 256 MB. By reading, so it is for interrupted gets, the first pages of scans, and all reads of `ClusterLink.patientClient`, which never gives up.

## A cure, not yet tried

End reads too when their caller has left.

Test: `ClientMemoryTest` lets 70 gets of 4 MB time out, and then sends a put.
