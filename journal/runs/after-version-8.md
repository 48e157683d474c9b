# Where version 8 left us

## What should come next

1. **Both leaders at 600 servers.** [The one run](separate-machines-at-version-8.md#600-servers) took 11.9 s, of which 2.9 s passed before any server was declared dead. Nobody knows why. `drill fleet` on 32 idle cores may show it without a cluster.
   Without the leaders it was 2.76 s. Detection, the fences and the commands take a second there, and a third of that with thirty servers.
2. **The 60 s on starved cores** ([T1](../bugs/chaos-on-two-cores-has-no-slack.md)). [The independent check](promise-check-version-8.md#what-failed) saw 95 to 107 s on two cores, where earlier builds took 47 to 73.
   [Failover on shared cores](failover-at-version-8.md) was also slower than at version 7 in all four pairs. Neither has been traced to a change.
3. **A move that old disks have undone** can leave its shard offline (K34). It is reported, and has a cure that is not built.
4. **A client with a slow clock** waits its whole timeout before it hears why its timestamps are refused.
5. **The blackout with thirty servers** is [still over 1 s](twentieth-at-version-8.md). Half of the shards are back in about half of the time, and the busiest heir decides the rest.
6. **Puts** are at [just over half of HBase's rate](requests-at-version-8.md), and cost more processor time than at `eca08f7b`. Backups and bulk loads miss their targets too.
7. **Closing runs that did not fit:** 58 of the 91 cases of failover, most of the 1,000 seeds, `lifetime`, `fleet` at 2,000 servers, and four planted bugs. [The others](closing-runs-at-version-8.md) ran on a busy machine, and some on a slightly earlier build.
8. **Eight source files have over 410 lines,** and `Router` has 590.

## Lessons

- Run at full size early. We waited for the design to be final, and then found in one hour a drill that hung, fences four times slower, and a takeover that costs seconds. Only the first could be mended in time.
- A stopped process is a kinder fault than a cut cable. Only a real cut left [a log's copies unequal](../decisions/extending-short-copies.md).
- For the fourth time, every new cure of clocks or old disks had a neighbouring case. The rounds ended only when the reader was asked for all the cases at once.
- The closing runs do not fit side by side on 32 cores. Several failures could not be told from starvation, and so proved nothing either way.
