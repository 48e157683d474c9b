# The figures at the close

These are all the runs of three sittings, each on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its host had other tenants, and *wait* is how many seconds the machine's processors waited for the host's.
Every run that ended passed its checks. One run of the old build did not end. The few commits after `d33a84ed` were not timed.

## `twentieth`, beside the last release

    ./refloat drill rack-loss --shape twentieth --clients 100 --log-mb 64 --warm-up 25s --observe 5s --json

The builds took turns, with no data at rest. We stopped the old build's second run after 270 s, on a quiet host. It gave no figures and no verdict, and we do not know where it was.

| | `421a3865` | `d33a84ed` |
|---|---|---|
| blackout from the fault, s | 5.19; stopped; 4.25 | 3.16; 2.42; 2.99 |
| of which after the last open was recorded | 2.45; stopped; 1.35 | 0.42; 0.69; 1.20 |
| brownout, s | not reported | 8; 8; 8 |
| p99 before the fault, s | 21.8; stopped; 1.78 | 5.49; 0.47; 0.60 |
| bystanders' p99, s | 23.5; stopped; 2.30 | 1.99; 1.05; 1.47 |
| requests refused before the fault | not reported | 33,751; 125,392; 7 |
| µs a write: clients, servers, file nodes, control | not reported | 61, 156, 44, 16; 59, 152, 44, 28; 61, 160, 43, 17 |
| the whole drill, s | 206; over 270; 120 | 99; 103; 99 |
| wait, s | 71; 2.5; 0.7 | 1.3; 4.9; 1.0 |
| seeds | 274060215; not printed; 1232825745 | 1479493815; 16914354; 1135774664 |

The fair pair is the last, in which both had a quiet host: 4.25 s against 2.99. The load still fills the machine before the fault, and **every target is missed by far**.
`5860e02f` had [2.92, 2.41 and 1.62 s](twentieth-with-many-clients.md#with-merged-calls-and-direct-sockets) in another sitting. So the work since then shows no gain here, and these runs cannot rule out a loss.

## With data at rest, and other losses

The same command at `d33a84ed`, in this order.

| further options | blackout, s | of which after the last open | brownout, s | p99 before, s | bystanders' p99, s | refused before | whole drill, s | wait, s | seed |
|---|---|---|---|---|---|---|---|---|---|
| `--data-mb 100` | 5.83 | 3.73 | 14 | 4.60 | 4.82 | 33,201 | 323 | 222 | 1985052449 |
| `--with-leaders` | 6.68 | 3.65 | 13 | 1.06 | 3.76 | 58,723 | 131 | 98 | 1393422580 |
| `--data-mb 100` | 7.48 | 5.69 | 21 | 7.47 | 7.83 | 130,216 | 348 | 181 | 1318037179 |
| `--lose server --fault kill` | 2.06 | 0.76 | 8 | 0.38 | 1.07 | 153,615 | 96 | 3.7 | 1252218191 |
| `--data-mb 100` | 2.37 | 0.62 | 8 | 1.28 | 1.37 | 54,687 | 292 | 56 | 1905290227 |
| `--with-leaders` | 2.85 | 1.22 | 9 | 0.56 | 1.45 | 54,534 | 111 | 20 | 1859589658 |

- In all nine runs of this build the brownout lasted as long as it was watched, so those figures are lower bounds. No healthy server was evicted.
- The three worst runs had the busiest host. In them the last open was recorded after 1.8 to 3.0 s, and the rest passed before the clients had their answers. So these runs do not show what data adds to a blackout.
- With data, a write cost the control nodes 29 to 30 µs against 16, and file nodes 46 to 51 against 41 to 46. We did not trace either.
- The first run's phases are of no use: it reported 8.1 s of splitting, and −6.3 s of opening. The blackout is measured apart from them.
- A killed server took 0.21 s to be declared dead, which is as long as a silent rack takes.

## The fleet

    ./refloat drill fleet --files-per-shard 8 --only-rack-loss --rest 40s --json

At `327b88eb`, in seconds from the fault. Two more runs were planned, and did not fit the time.

| further options | declared dead | last fence recorded | last command | followers know heirs | whole drill, s | wait, s | seed |
|---|---|---|---|---|---|---|---|
| none | 0.222 | 0.322 | 0.344 | 0.40 | 180 | 36 | 153953374 |
| `--with-leaders` | 0.485 | 0.676 | 0.759 | 1.04 | 167 | 3.4 | 1368468983 |
| none | 0.211 | 0.304 | 0.325 | 0.39 | 161 | 2.4 | 1676769278 |

The targets for the last command, 0.35 s and 0.8 s with both leaders, are narrowly met. [Version 12](fleet-at-version-12.md) had 0.37 to 0.48 s, and 0.62 and 0.69 s with both leaders, in another sitting. No healthy server was evicted.

## A coordinator's restart

One run of `./refloat drill coordinator-restart --json` at `327b88eb`, with seed 1673082489. It took 425 s, and the wait was 3.5 s.

| | entries read | seconds | processor time, s | target, s |
|---|---|---|---|---|
| with no snapshot | 10,078,580 | 26.0 | 72 | 15, **missed** |
| from a snapshot | 76,061 | 4.6 | 22 | 3, **missed** |
| a standby's takeover | | 2.7 | 7.2 | 3, met |

The replay is within the promised 30 s, but both restarts are slower than [at version 8](../bugs/replay-of-ten-million-entries-is-too-slow.md#the-drill-at-version-8), which had 22.9 and 3.0 s. Those are single runs on different days, and we did not look for a cause.
