# An acknowledged put can lie beneath an earlier write

Id: KN3. Status: open.

Found by: a review of the manual and the journal at `4aec7cd4`.

## How it showed

By reading, in two ways. The manual states both, but a read should return the latest acknowledged write.

- An increment through HBase's API adds a version a millisecond above the newest. At over 1,000 a second the column runs ahead of the time. A later put then lies beneath it, and a delete through now spares it. HBase does the same.
- Google's clients stamp a put in whole milliseconds. In a table of microseconds it lies beneath whatever a server stamped earlier in that millisecond.

## Cause

Timestamps decide which version is the newest, and not the order of the writes. In both cases the later write has the lower timestamp.

## A cure, not yet tried

A gateway could refuse tables of microseconds unless it is told otherwise. For the counter, a server would have to stamp a put above the column's newest version. That makes every put read its row, and HBase would answer differently.

Test: `BusyCounterTest` resets a counter that has changed 2,000 times a second, and passes at 500. The case of Google's clients has no test.
