# Servers kept old clients' clocks, and each shard's first files

Id: none. Status: fixed.

Found by: `MonthsSimulationTest`, which counts every class's instances over sixteen simulated days. The test is unchanged.

| what grew | from its highest in the second quarter to its lowest in the last | cause | fix |
|---|---|---|---|
| `TimeChecks.ClientClock` | 110 to 186 | A server noted each client's clock in one of 4,096 slots, and never cleared one | It forgets a note after ten minutes. A client that is still there then waits for witnesses once |
| `Locator`, beyond three for each file | 23 to 32 | A shard kept its assignment for life, with the files and the dead log that it was opened from | It drops those once it is loaded |

Both were bounded, so the check could have exempted them. But neither was needed, and an exemption would also hide a real leak.
The second is older than the change that showed it, and may be part of why this test [once failed by chance](months-test-failed-by-chance.md).

**A wrong guess.** The first fix derived the ten minutes from the limits on faults, as most durations are. The simulated months stretch those limits, so a note lived for up to 60 hours, and the count still rose from 63 to 87.
How long clients pause between writes has nothing to do with how quickly faults are detected.
