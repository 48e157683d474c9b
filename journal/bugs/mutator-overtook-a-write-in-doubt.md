# A mutator's write overtook one whose outcome was unknown

Id: DS8. Status: fixed.

Found by: a review of the design at `4aec7cd4`.

## What a user saw

A put timed out in one of a mutator's batches. The next batch wrote the same cell and succeeded, and the first put could still arrive and replace it.

## Cause

`BatchRun` holds a row back after such a failure, but only within its batch. The mutator began the next batch as soon as the last had ended, however it had ended.

## Fix

`RowsInDoubt` fails, unsent, the row's mutations that the program added before it was told of the failure. What it adds afterwards is sent, as a second `Table.put` after a timeout is: it knows the risk then, and a listener must be able to write again.
To hold the row back for the mutator's whole life would have made one timeout permanent.

We first meant to note the doubt in a callback of each mutation's future. But an answer races with the batch's timeout, and the loser went on to end the batch while the winner's callback had yet to run.
By reading, that also let `flush` return before a failure had been queued for the listener. `SentBatch` settles each mutation once, and ends only when all listeners have returned.

## Cost

A timeout now also fails its row's later mutations in the buffers that were already filling, even if the client knew that the first had no effect.

## Tests

`MutatorOrderTest`, for both mutators.
