# The main job on the tables that a metrics company has

`drill rack-loss` ran on a table with no limit on age, with one cell to a row, and lost a rack once by stopping its processes.
Requests to a table with a limit take another path, through the cluster's time, so the headline was of a table that Tidewell does not have.
The figures here are from `tiny` on four cores of a busy machine. They show that the options work, and say little about speed.

## Cells that expire

The limit is a week, and a run takes minutes.

| option | verdict |
|---|---|
| A limit of seconds on every family | No. A lost write would look like an expired one, and the last scan would check nothing. |
| The data model's check (`drill.model`), on a second table | No. Its cells would not be in the orphans' logs, nor in the way of the probe. |
| A check of its own, with a note for each cell | No. It would have to follow every scan, and pool the notes of all load machines. |
| **Rows dated nearly a week back, whose expiry is an entry of the history** | Chosen. |

One write in a hundred is added: a row whose cell has from 0 to 10 s left. With its put, the history gets an `EXPIRY`: a delete that must
take effect after the put, at one instant within the promised 5 s of its time. The ordinary check of linearizability then finds a cell that goes
early, stays late, or comes back, in any get or scan of any load machine. Coming back has no slack. A fifth of these rows are also read up to five times
around their expiry, and `expiring_cells.seen_to_expire` counts those that were seen and then not. The probe's scan has a cell in its way that has just expired.

Under `--max-age 5s`, about half of the cells are stamped by the servers and live out the whole limit. Under the default all are stamped by the client.
The other families always keep their cells for at least a day. `ExpiringLoadTest` changes the limit by 8 s behind the load's back, and the check fails both ways.

Our first design recorded a plain delete. That may be ordered before the put wherever their times overlap, so a cell with under 5 s to live could have stayed for ever.

The check then failed on a cluster that had been stopped and started before the drill: 322 cells stayed too long. The check was wrong. That cluster's time had stepped by 15 s, and
[expiry may be late by that much](cluster-time.md#what-it-cannot-do) until the limit has passed. So on a cluster given by `--cluster`, the drill first measures how overdue a cell can be and still show, rounds that up to a power of two,
and excuses as much (`excused_lateness_s`). It cannot tell that from a fault that was there beforehand. A cluster that the drill makes is excused nothing, and one that is over twelve days late fails the drill.

## Rows of tiny cells

With `--rows metrics`, the rows of the fills and half of the live writes have twenty cells of 8 bytes, each of which is checked. Such a row took 411 bytes of log and 425 of memtable,
where a plain one of 64 bytes took 109 and 137. So the lost servers' heaps need no change. A server counts a row's change as one edit, so a log of 2 GB has 5 million edits and 100 million cells.
Keys are still 16 hex digits, because the history keeps a key as one number. `--load-percent` still measures the capacity on plain rows with no limit.

## Both leaders

`--with-coordinator` left the catalog's leader to chance, so one command measured two things. It is now outside the rack, and inside with `--with-leaders`. The catalog has no command to hand over.
Pausing a leader may lengthen the members' adaptive timeout, so the drill restarts it instead, until the right member wins. It does so before the fill, and looks again just before the fault.
The survivors have then seen elections, so that code is warmer than in a real first loss.

## Dropped packets

A stopped process's kernel still acknowledges what it is sent. `--fault cut` leaves the rack running, and has the fault shim drop its packets. Only then is the shim loaded.
Clients have no shim: their packets to the rack are dropped, but a reply that was under way still reaches them.

With both leaders, two cuts took 7.56 and 7.06 s. In the second, the catalog had a leader after 0.37 s, the standby decided at 1.75 s and was active at 3.63 s, and the server was declared dead at 5.88 s.
[The page on cuts](stall-cost-of-a-cut.md) has more on that takeover.

## Repeated losses

`drill lifetime` loses one rack after another, but waits minutes for the balancer and builds no log. `--losses N` takes the same rack again, since only it has heaps for the log. The drill moves its shards back and fills it anew, under the live load.
The result's own fields are those of the first loss, as a real loss nearly always is one. The others are in `later_losses`, and `worst_blackout_from_fault_s` covers all.

## Data beyond the caches

`--data-mb` was there already, and the result now gives `cache_mb` to set beside it. A cache may take a third of its heap. At `twentieth` that is some 350 MB on each of 30 servers, so exceeding it
takes over 30 GB of disk; this was not run. At `small`, `--server-jvm-option` can shrink the heaps, if `--log-mb` is lowered to fit.
