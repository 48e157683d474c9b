# Through a gateway, a very large batch for one row never ends

Id: G24. Status: fixed.

Found by: a tester of the clients, with real processes and Google's Java client.

## How it showed

Entries of one `MutateRows` that are for the same row take about 3 ms each. With over some 18,000 the client's 60 s pass, and it sends them all again, for ever. Nothing is lost, and nothing is acknowledged falsely.

## The cause

Each entry waited for the one before it to be durable, and the gateway told no outcome until all had ended.

## The fix

`RowEntries` joins a row's neighbouring entries into one change, of up to 1,000 mutations. If that is refused as invalid, it has had no effect, and its halves are tried in turn, so a bad entry still fails alone.
An entry is not joined to a put in the same column if it takes the server's time, which would leave one version for two, or deletes a range of time, which could bring back a version that the put had pushed out.

That leaves batches of such entries, or of invalid ones, as slow as before. So no round begins in the last eighth of the caller's time. The rest are answered `UNAVAILABLE`, as not begun, and clients retry only those.

| option | by itself |
|---|---|
| Join | 20,000 entries are 20 changes. Some batches cannot be joined |
| Stop before the deadline | Every attempt makes progress, but at 3 ms each 100,000 entries take five minutes |
| Let a bad entry fail its neighbours, as the API allows | Simpler, but the manual promised otherwise |

**Cost.** A batch goes in rounds, so a row's second change waits for every row's first.

**Tests.** Two in `LongCallsTest`, and `MutationsTest.ofThousandsOfEntriesForOneRowOnlyTheBadFailAndTheLastWins`.
