# `drill power-loss` could not start on HDFS

Id: E12. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** With `--storage hdfs` no coordinator could write its log, so no drill had ever given HDFS a power cut or a bad disk.

**Cause.** To lose packets, the drill's shim makes each node call from an address of its own. The NameNode sends clients to the address that a DataNode called from, where nobody listens.
And `--like-chaos` gave the NameNode an option of our catalog.

**Fix.** On HDFS the shim is built without its part for links, and that option is left out. The drill also has `--bad-disk old`, `cut` or `empty`, which harms one disk at each loss.

**Test.** The drill itself, which is too long for CI.

| `drill ... --storage hdfs`, on four cores of a busy machine | seed | result |
|---|---|---|
| `power-loss --like-chaos --losses 2 --calm 5s --outage 2s --bad-disk old` | 537097407, 1833081747† | no violation; serving after 21 to 25 s |
| the same with `--bad-disk cut` | 2071711043† | no violation |
| the same with `--bad-disk empty` | 1373575487 | no violation; serving after 22 s |
| `storage` | 1554769956 | failed twice, [on our own new fence](hdfs-cuts-a-log-to-its-shortest-copy.md#two-attempts-that-failed), and passed twice since |
| `zombie` | 1758390692† | no violation; 7,238 requests sent straight to it |
| `zombie --pause 0s` | 2051514506 | no violation |
| `rack-loss --shape small --log-mb 16` | 1199125094, 1664546247† | no violation; 6.4 and 7.3 s from detection, of which the fence took 2.8 and 2.2 |

† Before the fence's way of stopping a writer was changed.

In the last run of `storage`, 760 fences took 2.6 s at the median and 43 s at most, with a load average near 100. An earlier run on eight idle cores, with the old fence, had 1.15 and 15 s.
We have not found out how much of that is the machine. We have not run `--bad-disk` against the old fence, or on the file service.

**Cost.** Drills still cannot lose packets on HDFS.

## Attempts to break it

An independent reviewer ran these on three cores of a machine with a load average of 100 to 200, after the last change to the fence. The first two ran at the same time.

| `drill ... --storage hdfs` | seed | result |
|---|---|---|
| `power-loss` as above, with `--bad-disk cut` | 2071711043 | no violation; serving after 53 and 49 s, of which 38 and 29 went on starting the processes |
| `zombie`, paused for 90 s | 1758390692 | no violation; 6,360 requests sent straight to it |
| `rack-loss --shape small --log-mb 16` | 1199125094 | **could not finish**: with 27 processes on those cores, five servers were evicted as silent before the fault. It was not run again |
| `rack-loss --shape tiny` | 1199125094 | no failed request; latency was normal again after 5 s |
| `storage --shape small` | 1554769956 | no violation; 461 fences took 1.75 s at the median and 35 s at most. At most 2.2 s when a rack was killed, and 12.4 s when one was paused |

An earlier run of the last was sampled with thread dumps, until one of those crashed the drill's JVM. Of 118 samples of fences, 94 were waiting for HDFS to take the new file for the segment's copy,
and only 2 were stopping or reading the copies. So that wait is where a slow fence's time goes. A part of it [was our own load](hdfs-fences-piled-up-new-files.md).

## Runs at `9c4a7a9c`

The module `hdfs` was that of this commit, and the rest a little older. All ran on three cores, of a machine with a load average of 115 to 170.

| `drill ... --storage hdfs` | seed | result |
|---|---|---|
| `power-loss` as above, with `--bad-disk cut`, while Maven and tests ran on the same cores | 22609715 | **failed: requests waited over 60 s.** Serving after 46 and 68 s, of which 24 and 28 went on starting the processes |
| the same with `--bad-disk empty`, also beside Maven | 885330537 | **failed in the same way.** Serving after 59 and 58 s, of which 31 and 25 went on starting |
| `--bad-disk cut`, alone on those cores | 22609715 | no violation; serving after 29 and 32 s |
| `--bad-disk empty`, alone | 885330537 | no violation; serving after 32 and 34 s |
| `--bad-disk old`, alone | 813591923 | no violation; serving after 32 s twice. A first try ended when another cluster took a port |
| `--bad-disk old`, before this commit | 402402988 | no violation; serving after 36 and 34 s |
| `zombie`, paused for 90 s | 32312000 | no violation; 6,848 requests sent straight to it |
| `rack-loss --shape small --log-mb 16 --writes-per-s 2000` | 1199125094 | **could not finish**, as before: with 27 processes on three cores, two servers were evicted before the fault |

We put the two failures down to the shared cores, and changed nothing for them. The nodes used about as much processor time in those runs as in the runs that passed, and took nearly twice as long.
In the slowest return, every shard was open 14 s after the coordinator had begun its recovery. The drills printed only the first ten of their violations, which were all about time.
