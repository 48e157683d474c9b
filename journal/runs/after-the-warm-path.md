# Where the warm path, early commands, filters and bulk loads left us

## What should come next

1. **Losses with a cure that is not built.** [The independent check](promise-check-version-7.md#the-cures-and-what-is-left) names them: C4 at a family's first limit and at a restore, C48 with older clients, C44 on one rack, and K34 with a client that survives.
   Speed work went on after they were named, which the rules do not allow.
2. **Outages of over 60 s on starved cores,** in that check. The rehearsal was one cause, and now waits for an idle core. Eight runs have held since, but **`clocks` has not yet held at version 7**: its one run had an outage of 266 s. Run that first.
   Once, on a machine with a load of 180, `StoreDrillsTest`'s two cases of failover waited 25 s (seed 391668259). Both clusters had begun a takeover before their faults.
3. **The blackout is still over 1 s.** See [one machine](twentieth-at-version-7.md), [its profile](../decisions/recovery-on-busy-processors.md) and [separate machines](separate-machines-with-quick-verdicts.md). Both leaders take 1.7 to 1.8 s, and one killed server 1.2 s.
   Two settings have not been timed alone: `--short-tail-kb`, and a low priority for compilers under `machine up`. The cluster of 600 and a real zone's loss have not been run.
4. **Everyday requests** [miss every target](requests-at-version-7.md): gets and scans reach 80 to 90% of HBase's rate, and puts about half. A put costs a quarter more processor time than at version 6. File nodes use 77% more processor time for a put than at `eca08f7b`.
5. **Bulk loads** are 3 to 4 times as quick as `import`, and not ten. Backups miss both of their targets.
6. **Tests that pass by their seed:** `BystandersTest.mostRacks…`, which hides a timer of about 170 ms, and `SchedulingTest.aLargeRead…`. Several changes to the heirs have tests that were not seen to fail without them.
7. **Not run on this code:** a rolling upgrade from version 6; `overload` since appends share the clients' loops; `fleet` at 2,000 servers; `coordinator-restart`, so K19's 15 s are not shown; `stuck-lock --flooded-tables 400`; `lifetime`;
   `chaos --zones --extras files` on enough cores; most planted bugs; 1,000 seeds; and HBase beside the requests or the blackout. A handover's record and the file of saved lengths have no fuzz target.
8. **Documents:** the README's results and `benchmarks.md` still tell of past runs, and the journal is not yet divided.

## Lessons

- Profiles found what mechanisms had not. Compiling, hedged reads and the ordinary load were much of a recovery's time, and only separate machines showed a tail that crossed the network fourteen times.
- For the third time an independent reader broke new cures of clocks and old disks, within minutes, by a neighbouring case. That reading should come before speed work resumes, and not an hour after.
- Two changes that each compiled broke the main branch together, and the first full test run died on that unnoticed for ten minutes.
- `WideRunTest` asserts that its seeds reach what they are for. That alone noticed that smaller maps had ended all paging in the simulation.
