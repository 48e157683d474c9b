# 600 servers, with clients

## The questions

No blackout at 600 servers has been measured with clients on this design, after [three tries](where-the-time-goes.md#600-servers-twice-in-vain). One machine cannot answer these, since [a twentieth of the load](twentieth-profiled.md) fills it.

1. At a tenth of the size, with as many connections for each process as at full size, what keeps the drill from its fault? And what does a machine need for its share of the load? That takes 24 machines.
2. At 600 servers and 240,000 shards, with clients, data at rest and cold caches, where does the blackout's time go, and why are the last heirs last? What do both leaders add?
3. What is left of it after the largest parts have been changed?

## The cost, counted beforehand

Earlier runs needed a core of the load's machines for each 3,000 writes a second, so the user's two million would take 670 cores beside the store's 1,200. Two runs of that size would cost more than we have.
So we keep the servers and the shards, and **halve the rate**: 120 machines with five servers each, five for the catalog and the coordinators, and 40 for the load. With eight cores each, a minute costs 22 core-hours.
