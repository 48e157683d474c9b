# The manual said that a write was not applied after errors that the caller's own gRPC makes up

Id: G21. Status: fixed.

Found by: a tester of the clients, with real processes and Google's Java client.

## How it showed

[The manual](../../docs/using/bigtable.md) named four codes after which a write may have been applied, and said that after any other it was not. A program that believed this could count or append twice.

- With the manual's own recipe for TLS, three appends of three to a value of 5 MB ended with `RESOURCE_EXHAUSTED`, and all were applied. That needed no fault.
- Behind a proxy that closed connections in the ordinary way, 96 increments in 20 s ended with `UNKNOWN` and were applied.

## The cause

Neither code came from the gateway. The recipe's channel had gRPC's default limit of 4 MB for an answer, and the answer to an append holds the whole new value. And Java's gRPC gives `UNKNOWN` when a connection closes under a call.

## The fix

The recipe now raises the limit as Google's own channels do. The tester's control, with just that change, had no error.
The manual counts `UNKNOWN` among the codes that leave a write in doubt, and says that only the gateway's errors are certain.

That is a weaker sentence, but no gateway could have kept the old one. A connection can close just after a write was applied, and the code that the caller then sees is chosen in its own process. A gateway is not told a channel's limit either.

No code of Refloat's changed, so there is no new test.
