# The promises at version 13

A tester who wrote none of the code brought [the list](../promises.md) up to date, recorded clients' requests while nodes failed, and held the record against the list. The check shares no judge with the drills.

## The check

It starts 19 processes in five racks. Its older scenarios were only adapted to pages. The new ones, named `crowd`, add:

- About 200 clients of six callers, with 1,200 small writes a second that nobody waits on. One client in seven gives up after 2 s. A tenth more goes through HBase's tables, batches and mutators, into the same rows.
- Pauses, rates, a limit on space and, with TLS, grants, which change every few seconds. So do splits, merges and moves.
- A schedule that backs a table up every 8 s and keeps 45 s. As many backups as there is time for are restored, and judged as reads.

A row takes 31 writes, and each leaves its own mark: a column, four appended bytes, two bits of a counter, or all three. So every answer says which writes it has seen and how often, and a row is linearizable if those sightings and the clock make no cycle.
Unlike a register, that shows the loss of a put that a later one would have hidden, and a doubled increment beside an unknown one. Each run ends with a scan, a power cut of everything and another scan.

## Found

No write was lost, doubled or torn, and no read was stale. Two bugs were found, and both are fixed:

- [HBase's API called a write refused that had been applied](../bugs/hbase-called-an-applied-write-refused.md).
- [A blocking scan was shed after a stretch with no rows](../bugs/blocking-scan-was-shed.md). The judge had allowed that refusal, and now does not.

## The runs

Each had four cores, which it filled, and from `b5dde129` on shared them with a full CI. So the outages measure starvation, and not recovery.

| build | scenario | seed | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|
| `539cd68f` | crowd, three kills | 734954684 | 21,698 | 4 | 21 s | **The first bug.** The check also misread one of HBase's exceptions |
| `dd123374` | crowd, racks | 59481794 | 145,389 | 15 | 19 s | held, with 240 clients |
| | crowd, stalls and partitions | 426188871 | 125,973 | 30 | 16 s | held |
| | crowd, TLS and grants | 331880912 | 105,594 | 27 | 20 s | held |
| | crowd, floods | 330391598 | 557,378 | 22 | 15 s | **waits of up to 100 s**, see below |
| `b5dde129` | crowd, moves and drains | 213034574 | 97,527 | 30 | 33 s | **waits of 86 s**, see below |
| | crowd, floods, with the mended judge | 330391598 | 673,987 | 22 | 8 s | held |
| | crowd, racks that keep only their clients | 369638583 | 115,985 | 13 | 11 s | held |
| `0914225b` | crowd, moves and drains, with the mended judge | 213034574 | 97,194 | 30 | 34 s | held |
| | operations on many rows, amid crashes | 889871006 | 12,295 | 17 | 7 s | held |
| `ee69dc27` | crowd, racks | 276943828 | 116,669 | 12 | 37 s | held |
| | racks, with a pause of 90 s | 822071532 | 120,758 | 24 | 31 s | held |
| `d92699cc` | crowd, storms | 588317028 | 85,650 | 69 | 14 s | held |
| | crowd, power cuts | 343321154 | 71,558 | 6 | 32 s | held |

**The judge was changed once to allow more.** It held every request to 60 s, but the long waits that it listed were all of a caller who was under a limit on its rate for most of them, and such a caller is promised to be slowed.
It now leaves out just the time under that limit, and adds up the rest. On a calm cluster, a backlog of 20,000 writes was through within 2 s of the limit's removal. [Another tester agrees](promises-at-the-close.md#two-changes-of-the-judges-checked), if free callers use the same rows.
The first of those runs stopped listing at 2,000 findings, which could have hidden others. The cap is now for each promise and caller.

Ten violations were planted in a real record. The first time a stale read was missed: the plant had not made sure that any write was acknowledged before that read. With that mended all ten were caught, and most reads now ask for the row that was acknowledged last.

## Not tried

- The record does not measure rates or `top`. HBase's calls meet no grants in it, and backups go only to a folder.
- In one run two restores did not complete, and their backups had meanwhile passed the 45 s for which they were kept. A schedule [could delete a backup whose restore was waiting](../bugs/schedule-deleted-under-a-restore.md). Whether that happened here is not known.
- The older scenarios on clocks, full and bad disks, large rows and gateways, and the earlier hunts' reproductions of bugs.
