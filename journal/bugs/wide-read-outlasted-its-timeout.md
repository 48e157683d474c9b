# A read of a wide row went on long after its timeout

Id: S19. Status: fixed.

Found by: [the independent check of the promises](../runs/promise-check-last-round.md), in its scenario with large values.

## How it showed

Gets and scans of wide rows took 66 to 145 s amid faults, on a starved machine, although their client had a timeout of 70 s. Their answers were right, and no shard had been away for over 45 s.

## The cause

A row of over a megabyte is fetched in pieces, one after the other, and begun again if it has changed and its shard has moved. Each piece was a new request, with a whole timeout of its own. That did two things.

- Nothing bounded the read. It went on through one outage after another, and gained a piece or two between them.
- A server takes what is nearest to its deadline first. So each piece went to the back of the queue, behind requests that were made long after the read began.

The first run's record was not kept, apart from its events and the six reads. We ran its seed again on two cores, with every piece traced. A piece took 2 to 30 s there, much as any small get did, and a move of the shard sent a read back to its first piece.
On four cores, a get of a wide row ended 15 s after its shard had begun to answer small gets again.

## The fix

A get, or one page of a scan, now has one timeout for all the pieces of its row and all tries at it (`RowTransport.scansWithOneTimeout`). Servers are told that deadline, so a read that is under way goes before newer requests.
A scan that passes a long stretch with no rows still gets a new timeout for each reply, since it never goes over that stretch again. So does one that returns pieces as they come.

## The tests

`ScannerTest.aGetOfARowInPiecesHasOneTimeoutWhichItsServerIsTold` and the two after it were seen to fail without the fix: the get took 120 s, and a row that kept changing took ten minutes.

The check held with the first seed after the fix, on four cores. It had held there before the fix too, so that shows only that no harm was done.

## What it cost

A row that takes longer than the client's timeout to fetch now fails with `TIMED_OUT`, where it used to arrive late. With the default, the largest row needs 3.7 MB/s. Raise the timeout, scan the row in pieces, or continue the scanner, which keeps the pieces that it has.
No format or message changed.

A wide row still needs several round trips while its shard is up. On a starved machine, with one fault after another, such a read can use up its timeout though small ones get through in between. That is [T1](chaos-on-two-cores-has-no-slack.md).
