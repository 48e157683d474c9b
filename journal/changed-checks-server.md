# Changed checks of the server and the shard

Someone who did not write these changes read each of them.

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `FloodTest` | Five floods, one at a time, on a heap of 512 MB | The same five with the same assertions on 256 MB, and then all at once | The change: it is stricter. All at once took 51 s on four very busy cores, where each request has 70 s |
| `CutRowTest`, disturbed reads | 1,500 reads | The same, with and without room to keep a first piece's tables. The bounds are unchanged | The change: the run without room is the old test |
| `CallRunnerTest` | Two kinds of wasted work | The same two, and dead cells | The change: stricter |
| `ModelTest` | Scans in pages | Each is also repeated one cell at a time | The change: stricter |
| `Knobs` | Drew the shipped lease, which was 50 ms | Draws 50 ms by number | The change: the draws are the same |
| `Mischief` | A paused server's clocks ran on | With a lease of 0, they stand still in half of the pauses | The change: a harder fault. It found [a real bug](bug-suspended-server-has-an-old-time.md) |
| `DiskUseTest`, `FanInTest`, `SlowStorageTest` | The shipped lease, 50 ms | The shipped lease, 0. No limit changed | The change: they are about what is shipped. They no longer cover a lease of 50 ms, which the simulation's seeds still do |
| `StandIn` | Reported a lease of 50 ms | Reports 0 | The change, for the same reason. The fleet drill no longer makes the coordinator wait out leases; the simulation does |
| Planted `ack-before-append` | | Only a line of context differs | The same bug |
| Planted `no-read-lease` | Skipped the lease | Skips the lease and the confirmation | The same bug |

## The planted bugs of leases and wide rows

Each was run with its own check at `d4d8bdc4`. Each seed that caught one, but for seed 1, was also run without the bug, and passed.

| bug | first seed that failed |
|---|---|
| `no-read-lease` | 1 |
| `lease-from-the-answer` | 2 |
| `clock-trusted-without-a-lease` | 10 |
| `wide-row-torn` | 11 |
| `split-does-not-wait` | 12 |
| `heir-does-not-wait` | 131 |

The check of `heir-does-not-wait` first stopped at seed 37. That seed failed without the planted bug too, for the real one above, and the search went on from 38.
