# Nothing is acknowledged from one rack

## The problem

Copies were spread over as many racks as answered. When only one did, a log's segment or a file was made wholly in that rack, and writes were acknowledged from it. If the other racks then came back and that one failed,
its shards could not be recovered, though only one rack was down. If its disks were gone, so were the writes. Repair does spread such a segment again, but only some time later.
`LastRackTest` repeats this for logs and for a file, which could then not be read.

## Options

| option | verdict |
|---|---|
| Repair such segments at once | It shortens the danger. But the write has been acknowledged, and the brief says that it is then saved |
| Always demand two racks | A cluster of one rack could never write, and one of two would stop at the loss of a rack, which is the very fault that Refloat is for |
| Demand two racks until the silent ones are given up for dead | The rule would lapse after a minute, when the last rack is no safer than before |
| **Demand two racks in a cluster that has three or more, dead or alive** | Chosen |

So a cluster always bears the loss of one rack, and with three or more it stops writing rather than depend on the last. That costs little. With only one rack left of three the catalog has no majority anyway, and with one left of four or more
many files have no copy to read. The promises about time already needed a good copy of every file, which two lost racks can take away. Chaos and the file service's simulation pass with their limits unchanged.

One rule, `Placement.isDurable`, now decides for all three ways in which copies come to be recorded: a new segment, the commit of a file that lost copies while it was written, and a seal.
A cluster of two racks still uses both whenever it hears from both.

## A wrong guess

The first test of the log passed on the old code. It only fenced the log, and the writer had already sealed the endangered segment, which takes no word from any disk. The loss showed only when the test also read the entries.
