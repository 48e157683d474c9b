# A mutator hid a put, and revived deleted rows

Ids: HB1 and AM4. Status: fixed.

Found by: an independent test of HBase's API at `4aec7cd4` (HB1), and a review of what the code assumes (AM4).

## What a user saw

- **HB1.** A program deleted a row, incremented other rows, and put the row, all through one mutator. HBase had all 100 such rows, and Refloat none.
- **AM4.** A raw copy writes a row's delete markers, and then the cells beneath them. Wherever the buffer filled between the two, the deleted cells came back.

## Cause

A row's puts and deletes are applied at one instant, at which a delete hides the puts that it covers. We ended that gathering at another kind of write to *the row*, where HBase ends it at any increment or append in the region.
And a buffer, or a part of a long batch, could end anywhere. Past that cut a delete hid nothing, since the store keeps no markers.

## Fix

Any increment or append of a batch now ends every row's gathering. A put whose cells all have timestamps of their own still joins it: HBase would hide those by their timestamps in either case, and without this exception the fix would have revived them.

`DeleteMarkers` keeps the dated deletes of the row at which the last cut fell, once they have been applied, and leaves the cells that they hide out of that row's next puts. A call of `flush` forgets them.

| option, all judged by reasoning | verdict |
|---|---|
| End a batch only where the row changes | A wide row that is copied with `--batch` would be held whole, and the periodic flush would still cut it |
| Send the deletes again with the next batch | It would apply a delete that had been reported as refused, and send a wide row's markers over and over |
| Markers in the store | They would also serve programs that replay changes out of order, but need a new format |

## Cost

Puts to one row that alternate with increments now take a round trip each, as those increments do if they share a row.

## What is left

Import writes a row's markers of single versions *after* its puts. If the buffer fills between the two, and the column has more raw versions than its family keeps, the deleted one has pushed out a live one, as in an HBase that compacted at that moment. This is known only by reading.

## Tests

`BufferedMutatorTest` has the three kinds of put after a delete, a raw copy with the buffer full at each place, a long batch, and deletes that were flushed or refused.
