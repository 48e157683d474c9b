# Through a gateway, a put that is sent again can replace a later append or increment

Id: G12. Status: open.

Found by: a tester, with real processes, who attacked the fix for [G4](bug-put-at-a-shown-timestamp-vanished.md).

## What a user sees

A client whose clock is ahead puts a cell with its own timestamp T, loses the answer, and sends the put again. An append or increment that was acknowledged in between is stamped T and a microsecond,
and the second put replaces it: 20 times of 20 with a clock 2 s ahead, and never with a right one. The put then shows twice. Keep clients' clocks right, or use Refloat's own client.

## Why it has no fix

The same three requests are what HBase's API sends to put a counter, increment it, and put it back to its first value at the timestamp that a get shows. There the last put must replace the increment, or G4 is back.
As with [K18](bug-abandoned-attempt-lands-after-its-retry.md), nothing in a request says that it is a retry, and comparing values would not tell the two apart.
By reading, the append was lost under G4's first fix too, which stamped it T. That the put shows twice is new.

The append could be stamped in the *next* millisecond, where the retry would not reach it. That only moves the loss, by reading. A program may also put at T, append, and then really put at T again, as one does that uses a fixed timestamp.
The gateway gets the same three requests, with no read between them. Its last put is seen today, as on Bigtable, and would then be hidden with no fault at all. Whichever of the two values is shown, one of the two callers has lost an acknowledged write.

`PutInPlaceTest.itsRetryLeavesAnAppendThatWasStampedJustAboveIt` is expected to fail.
