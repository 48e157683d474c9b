# Reading and fencing beside a rack that has just gone silent

Runs are `./refloat drill rack-loss --shape small --log-mb 32 --repair --seed 1`, with design A, one each, on a machine
that others were using (load average 13 to 47). None had a violation.

| | from detection | phase `fence` | bystander p99, longest | normal again |
|---|---|---|---|---|
| with locators only, which design A does not use | 0.95 s | 0.21 s | 243, 317 ms | 6 s |
| with overdue nodes, connections and early moves | 1.06 s | 0.21 s | 224, 386 ms | 6 s |
| with repair's ramp, and other work on clients, the lease and the start-up cache (`--observe 8s`) | 0.87 s | 0.29 s | 151, 281 ms | 3 s |

## The fence was not where we thought

We blamed cold connections and the wait for a silent third copy, removed both, and the phase did not move. A slow fence
now logs its parts. In the third run the three fences took under 30, 51 and 52 ms, about half of the latter two to mark the
log in the catalog. **Most of the phase was that the three deaths were noticed 226 ms apart.** We have no such split for the
earlier code, so we cannot say what the changes gave.

## Locators

A locator is the catalog's answer for one segment, with a checksum that covers the name. It cannot give wrong bytes,
because a segment's id is never used again and is in every frame's checksum. A cache of look-ups would not have helped
(not built): an heir reads each name for the first time.

To start in mid-segment, the node hops over the frames' headers, and the reader verifies what it gets as always. An
index would have had to be written, or kept by witnesses only (not built). The first version read 32 KiB for each header:
with entries of that size, a span's last entry cost the nodes 3.8 ms. Reading only the header after a large frame made it
1.3 ms (`bench storage`).

## Who is silent

The catalog takes a node for dead after 2 s, which is just when a recovery begins. It now also names the nodes that are
*overdue*, by 500 to 750 ms, which clients hear within another 500. Reads ask them last, a fence with a witness does not
wait for them, and new copies avoid them. Being wrong costs only time. If detection of servers ever takes under 1.25 s,
this comes too late for some. Each client also connects to every node, eight a second: 600 connections each at Tidewell,
whose memory we had not measured. Both were [changed later](catalog-among-600.md).

## Leaving a silent copy early

A writer leaves a copy after 25 ms rather than 100, but only for a spare with three copies, and only once in 5 s, with
three moves saved up. In the third run eight of the servers left within 10 ms of each other. The recovery's own load then
caused eleven more moves in half a second, away from healthy nodes; whether those helped or hurt is not known. The
bystanders' target of 100 ms was missed in every run. Such moves were [later stopped](client-bystanders-and-backlog.md).

## Repair

The first run's curve shows it at work: 22 segments lacked a copy through the quiet time, 2 at 5.5 s from the fault, none at
6.5 s. In that second the p99 was 30 ms against a usual 10 to 14. The rate limiter had saved up a second's worth, which every node
spent at once. Repair now starts at a third of its rate, saves nothing up, and syncs each megabyte. It has not been
measured with a long log, and does not watch the live traffic.
