# Five racks lost from a cluster with data at rest

Every earlier figure came from a cluster that was a few minutes old and lost one rack. An independent run with data at rest took 1.2, 1.6 and then 10.8 s,
and its racks came back to no shards. `./refloat drill lifetime` makes that a drill. It loses a rack from the empty cluster, puts twenty times the caches at rest, and then loses five racks in turn, whichever coordinator
or catalog member they hold. Each stays away until every file has three copies, and the next goes when all servers have 90% of their share. The live load never stops, and all of it is checked.
Its scans meet the old rows in every file. The blackout is measured by `rack-loss`'s own parts.

## Choices

**A missed target fails the run.** At first it did not, and the runs below are from that time: both whole ones would fail now. A wrong answer, a shard away for 60 s or copies that stay missing always did. A blackout over 1.5 times the first, a bystander's wait of over 1 s or a slow balance
go into `targets_missed`, as does a cluster that was not as old as intended. The first loss with data is held against the empty cluster's, which is also those JVMs' first recovery, and so a lenient yardstick.

**The files of an old shard are made, not waited for.** Size tiers leave one large file and several ever smaller ones, so the data comes in seven ever smaller fills with a `table flush` after each.
At first each fill wrote all over the table. Small heaps then flushed each shard many times and compacted it all again: 4 GB took over seven minutes, and left 3.5 files a shard. The fills now go in order of key.

**These runs had 8 orphans for each heir, not Tidewell's 29.** With 29, a shard had 3 MB, and files that small are soon merged. That lightened a check after it had failed, so the drill has 29 again.

## Every run

All were on an eight-core machine with 24 GB of free disk, which is too small for the usual shape. So the ten servers had heaps of 256 MB in place of 512 (`--server-jvm-option=-Xmx256m`), and
from the second run on `--writes-per-s 4000` in place of 8,333. The 27 JVMs still kept the processors nearly full, with a load average of 60 or more, and had only the quick compiler. Page caches were not dropped.

| seed | shards, GB at rest | seconds from detection: empty, and then each loss | ending |
|---|---|---|---|
| 1 | 1,160, 4.4 | 0.90; 2.50 | stopped by us, since the machine was saturated |
| 2 | 1,160, 3.2 | 0.76; 1.54 | stopped by us, to go on with newer code |
| 3 | 320, 3.2 | 0.83; 1.09, 1.11, 0.78, 1.24, **1.66** | no violation |
| 4 | 320, 4.5 | 1.04; 1.15, **1.78**, **3.21**, 1.28, 1.25 | no violation |

The first three ran before files' locators were recorded, when opening a shard still asked the catalog about each file. That probably explains the first two, in which opening took 1.3 and 1.0 s.
[The benchmarks](earlier-benchmarks.md#a-cluster-that-has-lived) have the other figures of the two whole runs.

No loss had the steps of 5 s that the independent run met. Those of 1.66 and 3.21 s were slower in every phase, even the fence. We take that for the full machine, but have not shown it. In the fourth run the disks were also being evened out between the losses.
With data at rest, opening took 0.25 to 1.25 s and the clients' first answers 0.2 to 1.1 s. The live load adds more than the smaller files hold, so they are merged away, and **the target of five files a shard was missed**. The usual heaps make shards twice as large, which should help, and has not been run.

The way of running with faults from outside has been tried only in small form, with two members on one machine and a script that froze the racks. The hour on separate machines has not been run.
