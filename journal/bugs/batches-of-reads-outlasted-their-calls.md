# Batches of reads outlasted their calls

Id: SR1. Status: fixed.

Found by: an independent test of slow disks at `67bf8071`.

## How it showed

Each read took 100 ms, and a server with 400 shards was killed. After 100 s, 156 shards were still offline.

## The cause

A client sends a file node two calls at a time, of up to 128 reads each. The node did a call's reads one after another, so it used two of its 16 threads, and a full call outlasted its timeout. All of its reads were then lost, and came again together.

## The fix

Once a call has taken 20 ms, the node does the rest side by side, each in a turn of its own (`ReadBatch`). Half a second after the call came, it begins no more, and hands those back. The client puts them first in its next call. Every call does at least one read, and nothing that was read is thrown away.

We did not let the client size its calls by their times. It cannot tell a slow disk from a far or starved node, for which smaller calls are worse.

The cost: in a rolling upgrade, an older client takes a read that is handed back for failed, and asks another copy.

## The test

`SlowReadsTest` makes 1,200 reads at once, and allows 15 s. Without the fix it failed after two minutes of virtual time.
