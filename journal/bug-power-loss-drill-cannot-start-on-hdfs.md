# `drill power-loss` could not start on HDFS

Id: E12. Status: fixed.

**How it showed.** With `--storage hdfs` no coordinator could write its log, so no drill had ever given HDFS a power cut or a bad disk.

**Cause.** To lose packets, the drill's shim makes each node call from an address of its own. The NameNode sends clients to the address that a DataNode called from, where nobody listens.
And `--like-chaos` gave the NameNode an option of our catalog.

**Fix.** On HDFS the shim is built without its part for links, and that option is left out. The drill also has `--bad-disk old`, `cut` or `empty`, which harms one disk at each loss.

**Test.** The drill itself, which is too long for CI.

| `drill ... --storage hdfs`, on four cores of a busy machine | seed | result |
|---|---|---|
| `power-loss --like-chaos --bad-disk old --losses 2 --calm 5s --outage 2s` | 1833081747 | no violation; serving after 21 and 23 s |
| `storage` | 1554769956 | failed twice, [on our own new fence](bug-hdfs-cuts-a-log-to-its-shortest-copy.md#two-attempts-that-failed); then no violation in 767 fences, which took 3.0 s at the median and 45 s at most, with a load average over 100 |
| `zombie` | 1758390692 | no violation; 7,238 requests sent straight to it |
| `rack-loss --shape small --log-mb 16` | 1664546247 | no violation; 7.3 s from detection, of which the fence took 2.2 |

**Cost.** Drills still cannot lose packets on HDFS.
