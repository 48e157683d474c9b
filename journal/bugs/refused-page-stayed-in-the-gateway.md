# A gateway kept the pages that it had refused, and ran out of memory

Id: HP1. Status: fixed before any release.

Found by: `HostileCallerTest.scansThatAreNeverReadMakeWayForOthers`, on four cores that were heavily overloaded. Its gateway, with a heap of 256 MB, ended with an `OutOfMemoryError` in two runs of two.

## Cause

A gateway pays for a page on the thread that receives it, and drops one that it has no room for. When a scan's page became a value that leads to the next, `SpanReader` began to keep the last page, and with it the rows.
It also kept a page for which payment was refused, until the call's own thread woke to end the call. With 200 such calls and starved threads, pages of megabytes piled up uncounted.

The same test had just shown another pile, of replies that waited for a later task. That fix was right, but hid this one on a quieter machine.

## Fix

A refusal lets go of the page at once. The test then passed at the same load. The cause was found by reading, not from a heap dump, and no test stages it without load.
