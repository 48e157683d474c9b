# A gateway kept the pages that it had refused, and ran out of memory

Id: HP1. Status: fixed before any release.

Found by: `HostileCallerTest.scansThatAreNeverReadMakeWayForOthers`, on four cores that were heavily overloaded. Its gateway, with a heap of 256 MB, ended with an `OutOfMemoryError` in two runs of two.

## Cause

A gateway pays for a page on the thread that receives it, and drops one that it has no room for. When a scan's page became a value that leads to the next, `SpanReader` began to keep the last page, and with it the rows.
It also kept a page for which payment was refused, until the call's own thread woke to end the call. With 200 such calls and starved threads, pages of megabytes piled up uncounted.

The same test had just shown another pile, of replies that waited for a later task. That fix was right, but hid this one on a quieter machine.

## Fix

A refusal lets go of the page at once. The test then passed at the same load. The cause was found by reading, not from a heap dump, and no test stages it without load.

## A third pile

The test went on failing in the whole gateway suite, four times of four, and passed alone. We first guessed that `SpanReader` kept rows too long, and a page without its rows changed nothing. A heap dump ended the guessing.
Beside the 28 pages that were paid for, it had 29 that only an open call kept. Their requests had been sent twice, and had ended by the other attempt. The first attempt's call still held the request, and so its answer. Each page of 2 MB takes a whole region of 4 MB, so the heap was full.

A scan's request now forgets its answer once its caller has been told. We did not trace why the requests were sent twice. A shard map that was replaced while they were out would explain it. Gets keep their answers in the same way, and were left alone.

## Why they were sent twice

It was not the map. We logged each request that left the state of being sent, and ran the test alone. Fifty scans had been started over by the watchdog while their calls were out, and none for any other reason.
The watchdog takes a cleared soft reference for a sign that the heap has been full, and that the network may have dropped an answer. But the JVM also clears it when the heap is only nearly full. A gateway ends at a real shortage, and this one had not. So the client doubled its pages just when it had least room.

Now only an error in one of the client's own turns starts everything over. After the mere sign, a call that is out gets a quarter of the timeout, and at most 5 s, to be heard of.
A read is still sent twice when its shard moves from a silent server. So every request lets go of its answer once its caller has it, and the special case for scans is gone. `SecondCopiesTest` stages both, and failed for the scan and the get before.
