# An independent test of the twin log, and of giving data up

All of it was reading and simulation. Nothing was run on real processes.

## What broke

| id | what | how it was found | state |
|---|---|---|---|
| TL1 | [A lost split was not made up for](../bugs/undone-move-left-its-shard-offline.md), in two ways, and its shard stayed offline | An old test at other seeds failed in 14 runs of 212. With the fix it passed 96 of 96, on seeds that include three that had failed | Fixed |
| TL2 | [A coordinator that resigned on full disks never came back](../bugs/resignation-drops-the-only-state.md) if its replay took over 5 s | Reading, and then a test | Fixed |
| TL3 | [After a power cut that destroys three disks, neither log may be fenced](../decisions/twin-log.md) until those nodes answer. The manual advised a new cluster | Seeds with 5 to 12 file nodes. It happened with 5, 6 and 9 | The manual has the cure, and a test shows it with 5 |

## What held

- **Three disks and both coordinators, with no power cut.** In 65 runs with 5 to 12 file nodes, the disks were drawn at random or aimed at both logs. A coordinator took over within 3 s each time, with every table.
- **A log that is truly lost** (`LostDisksRun`). Eight seeds had destroyed disks, replaced disks, a server that lives on behind a cut with a client, and bad sectors, while other processes were killed. No write was lost that had not been listed. In one seed the cut-off server's shard was back only four minutes after the first order, probably because each kill begins the minute's wait anew. No bug was planted to show that this check can fail.
- **An order amid the main seeds' faults** (`AbandonedLog`). In 27 seeds the log was given up, and every promise held. The log turns out to be whole there, since the checker knows no excuse for a lost write.
- **The eviction of a server that denies a shard.** By reading we found no way for a healthy server to lack an epoch that the state has open there.

## Leads that were not staged

- A standby that has read a log to its fenced end goes on to a failed taker's empty generation, and does not look at the twin. If only that log's disks have gone back in time, the twin's last records may be passed over. [That was later shown, and fixed](../bugs/takeover-passed-over-the-twin.md).
- A sector counts as bad for a minute if it fails twice within 30 minutes and nothing reads it between. Two passing errors could then be given up by an operator's order.
