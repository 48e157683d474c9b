# Cutting a very hot shard many ways

## The problem

A hot shard was [halved](automatic-splits.md) after twelve hot rounds and two of sampling, and its halves began again from nothing. So a shard with eight servers' load needed 7.5 minutes, and its halves were moved only after two minutes more.

## Options

| option | verdict |
|---|---|
| Shorter waits for every hot shard | Not built. A shard with a quarter of a server's load harms nobody, and passing spikes would leave many small shards |
| One operation that splits many ways | Not built. It would pause the shard once and not three times, but needs a new record in the procedure log, with its undo and its replay |
| **Waves of ordinary splits, and then ordinary moves** | Chosen. Eight parts take three waves. A takeover in the middle finds whole shards, and begins again if one is still too hot |

It applies only to a shard with one and a half times an average server's load, and twice the rate for a split. Its server cuts two samples of 128 keys, taken 2.5 s apart, at their joint quantiles. A cut counts only if both samples have requests on both sides of it, so one hot row and rising keys still give none.
There are at most as many parts as servers, and 16. Under overload a shard's reported rate is only what its server takes in, so it may be cut again.

## Measured

In `AutomaticSplitsTest`, with the shipped rounds and a hundredth of the real rates, one shard's load is on eight servers within 20 s of virtual time.
On five real servers, at the same rates, the busiest had 22% of all requests after 20 s, in one run. It had kept over 90% for 150 s before.

## One hot row

Like gets that arrive in one call share a read (`RepeatedGets`). A hundred then examine the cells of one, in `HotRowTest`. It was not timed.
Sharing across calls was not built: a later call may follow a write that the read has missed, so it would have to wait for the next read, which costs more than a read from memory does.
Even before that, 256 increments and gets of one row left the other callers' p99 at 0.92 to 1.03 times its calm, in [six runs](pacing-bulk-work.md#measured).
