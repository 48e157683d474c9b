# Two long waits, traced

[The work on losses](after-the-losses.md) left two figures unexplained.

## An outage of 20 s after a storm

The independent check's `storms` had outages of 4 to 6 s at `0c425d1a`, and later of 20 to 23 s. Those were other seeds, so we ran seed 369582423 for 110 s on two builds, each on four cores of a busy machine.
An outage counts from the storm's end. The first two storms cost 3.8 and 1.7 s on the newer build, and 7.1 and 1.5 s on `eca08f7b`. The third restarts 15 of the 19 processes within 12 s, among them every coordinator and four of five catalog members.

| seconds after the third storm's end | `eca08f7b` | version 5 |
|---|---|---|
| The catalog has a leader | -2.1 | 3.8 |
| The coordinators have read the log | -1.0 | 5.1 |
| One takes over | 2.1 | 8.2 |
| It is active | 3.2 | 9.6 |
| The last row answers | 8.6 | 20.3 |

So part of the difference was the seed, and there is no single cause of the rest.

- **The catalog, 6 s.** On the newer build three restarted members first copied the log, and the election ended 2.3 s after the last of them. The processes themselves started at about the same times.
- **Reopening, 5 s.** 36 shards took 9.6 s, while cold servers refused the clients' backlog for its deadlines. A quarantined shard waited 8 s for its server to be emptied, against 2.8 s.
- **In both builds the coordinators waited 3 s** for one that had claimed a generation and died before its first record. A log without an entry names no process that could be asked.

This is one run each, and nothing here was cured. With [the quick detector](../decisions/detecting-a-lost-rack.md), and the whole test suite on the same machine, the same seed had an outage of 33 s.
Processes then took 9 to 15 s to start, and the catalog had no leader until 16 s after the storm.

## Expiry 106 s late

That is seed 9213 of `MixedFaultsRun` with stops and leaps: two machines, and three cold starts. No table was served for 113 s of that cell's life.

Our first guess was that every late cell had lived through such an outage. It was wrong: in many of the 60 seeds, cells that were written *afterwards* were over 5 s late too, and up to 43 s. That is [the three minutes](../decisions/cluster-time.md#what-it-cannot-do) for which a step of the time is remembered.
We then ran the same 60 seeds for 330 s beyond their faults. No cell was later, by over 1.2 s, than the time without any service since three minutes before it was written, counting gaps of over 1.5 s. All lateness over 5 s had ended 213 s after the last fault began.
That is the documented rule. The bound is generous, since a cluster that serves nothing need not be off.
