# A probe that can show half a second

The probe asks each orphan for a get, a scan of ten rows and a check-and-put. With no fault it had cost 0.1 to 1.1 s, and the aim for the whole blackout is 0.5 s.

## Where its time goes

A throwaway program timed each variant in turn, nine times, on one cluster: 4 servers with 400 shards each, a limit on age, and next to no other load.
All 14 processes shared four cores of a busy machine, and the nodes had no optimising compiler. Trust the ratios. Times are milliseconds: the median, and the range.

| requests, to the 400 shards of one server | ms |
|---|---|
| gets | 20 (14-63) |
| check-and-puts, whose condition was not met | 39 (24-49) |
| scans of ten rows | 165 (123-276) |
| scans of one row | 140 (71-259) |
| scans of an empty range | 144 (84-202) |

**It is the scans, and hardly what they read.** Gets and writes travel hundreds to a call, but each scan is a call of its own.

| the whole probe | through the load's clients (before) | through its own (now) |
|---|---|---|
| 1 client; 400 shards of one server | 309 (223-617) | 317 (188-403) |
| 1 client; 29 shards on each server | 105 (84-186) | 126 (95-168) |
| 200 clients; 400 shards of one server | 525 (313-1,293) | 441 (338-844) |
| 200 clients; 29 shards on each server | 260 (158-970) | 165 (130-262) |

Under 2,000 writes a second, which fill those cores, the first row was 640 and 745 ms. On a table with no limit on age it was 450 and 483.

## What changed

- **The probe has a client of its own.** Hundreds of clients took its requests in turn, which undid the batches and made new connections. We had also expected a gain with one client, from not
  lingering among the load's requests. There was none here; at 100,000 writes a second it has not been measured. `--shared-probe` is the old way, and is needed to compare with older builds, as is `--max-age 0`.
- A client with no backlog could flatter. So the result has the longest wait of **every** client of the load (`clients_longest_waits`, `longest_wait_s`). Nothing is subtracted from anything.
- **The idle cost was of other work than a recovery's.** The rehearsal sent 400 scans to each doomed server, where an heir gets 29. `probe.with_no_fault_ms` is still that figure.
  `probe.on_survivors_ms` is for as many shards spread over the survivors. At first it came before the fault. But that had the heirs compile their scans, which nobody does for them in production, so it now follows the last loss.
- **With a fault from outside, the probe left after 500 ms of silence,** so no blackout could have been shorter. It now leaves after 100 ms. False starts are then more common, and new canaries after each
  might be written after the real fault. So canaries can now be probed again: each check-and-put replaces what the last wrote.
- `timeline` gives the first and last time of each step from the fault, the election and the takeover included. The takeover is seen by asking every 25 ms.

## What was left

| option | why not |
|---|---|
| A scan of one row | It asks less, for 15% of the scans' time. |
| One scan across many orphans | They are not neighbours, and a client scans shards one after another. |
| Sending `first_reads` only after the blackout | It saves a batch of gets, but no longer checks an old row at the moment of reopening. |
| Scans that travel in batches | This is the real cure, and would help dashboards too. It changes the protocol, so it belongs with the speed work. |

**The probe is still not negligible.** It takes about 2 ms of processor time for each orphan here. For the 800 of `twentieth`, on 16 free cores, we estimate 0.1 s.
