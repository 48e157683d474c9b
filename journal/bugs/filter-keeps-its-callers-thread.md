# A filter of HBase's that never returns keeps its caller's thread

Ids: KN8. Status: open.

Found by: a review of the manual's stated limits at `4aec7cd4`.

## How it showed

A call whose `Filter` loops does not end at its timeout. In HBase the filter runs on a server, and the caller times out.

## Cause

Filters run in the program's own process, on the thread of a blocking call, and nothing looks at the deadline between their calls.

## A cure, not yet tried

Check the deadline between calls of a filter. One call that never returns could be left behind only if filters had threads of their own.

Test: none yet.
