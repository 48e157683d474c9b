# Drained servers got orphans while a slow one stayed empty (NC1, NC2)

An independent test of the core at `482bd396` found it. Of four servers one was slow, two were drained, and the fourth was killed. Its shards waited 10 s, and then went to the drained ones for good.

**Cause.** A slow server is shunned only while enough others are well, and drained ones counted as well. `DrainedServers` then waited for the slow one, which was live, and gave up.

**Fix.** `SlowServers` leaves drained servers out of that count, as it did already for those that it distrusts.

**The same with full servers (NC2).** The same test then had 11,722 shards stay offline for minutes beside a slow, empty server, since the two quick ones were full. The first fix did not cover that. Leaving full servers out of the count as well would have missed those that fail to open a shard for other reasons. So a slow server now gets its turn once all others have failed. Our first form offered it together with the drained ones, and an independent test of that fix saw a drained server take half of the orphans (VS5).

**Cost.** When most quick servers are drained, a slow one gets their shards, and requests to those are slow.

**Tests.** `SlowServersTest.aSlowServerIsAnHeirBeforeADrainedOneIs` and `andIsOneIfTheOthersHaveNoRoom`, in the simulations.
