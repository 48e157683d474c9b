# Loops that poll before they sleep

With a lean transport, 64 threads still made only 60,000 gets a second on 9 of 32 cores. Each get [woke six threads in a row](reads-second-pass.md#the-floor), and each waking also costs the sender 14 µs.

So a loop may look for work for a moment before it sleeps. Each sleep that this spares earns a *worth* of time, and all polling is paid from those earnings (`PollingBudget`).
These are single runs on an idle machine of 32 cores, with processor time over all roles.

| worth; longest poll | gets a second, 64 threads | µs a get | one thread | µs a get | scans of 50 | µs a scan |
|---|---|---|---|---|---|---|
| none | 64,500 | 136 | 1,720 | 1,370 | 41,800 | 300 |
| 50; 100 µs (median of three) | 61,900 | 149 | 1,690 | 1,540 | 46,700 | 278 |
| 120; 200 | 74,100 | 170 | 1,870 | 1,250 | 48,900 | 301 |
| 200; 300, with two settings that each lost a tenth | 96,500 | 173 | 2,010 | 1,160 | 48,000 | 371 |
| 1,000; 1,000 | 125,700 | 160 | 5,390 | 2,110 | 48,700 | 567 |

Our first worth was what a sleep costs, so that polling could never lose. It gained nothing: every wait holds another loop's sleep, so no loop finds it worth being the first to stay awake.

We ship 200 µs, with a longest poll of 400 and the three rules below. **That combination has not been timed on an idle machine.** Forced on where four cores were overloaded, with TLS, it gave 6,900 gets a second against 7,200, and a lone caller 1,200 against 2,100, in one run each.

At 1,000 a single caller keeps ten cores busy, and so would a server's ordinary 3,333 writes a second. That setting is the only one that beats HBase for a lone caller, and `-Drefloat.pollMicros=1000` gives it.
**Polling is not free.** Gets and scans cost up to a quarter more processor time, and scans gain little, since they are bound by the server's work.

Three rules keep it from machines that need their processors:
- It is off in a process with fewer than eight, as are the nodes of a crowded local cluster.
- A loop must have made 2,500 turns a second over 50 ms. The three answers to one append come close together at any load, and would otherwise pay for a long and vain poll each time.
- The loop yields between looks, and time that it spends waiting for its processor is charged as polling.
