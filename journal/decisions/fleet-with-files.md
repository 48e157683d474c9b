# A fleet with its files, on one machine

## The problem

`drill fleet` had six file nodes and a nearly empty catalog, and its rack took no file node or leader along. So it showed nothing of what 1.9 million files cost the catalog, or of a loss of both leaders, which had taken 6 to 12 s on real machines.
A throwaway rig showed both. It had file nodes written for the purpose, and a patch by which the catalog made up its own entries.

## Options

| part | option | verdict |
|---|---|---|
| file nodes | Stand-ins that speak the protocol, as in that rig and `bench catalog` | Not taken. The way that logs reach file nodes was being rebuilt that same hour, and coordinators need real logs and snapshots |
| | Real nodes on a disk that makes up files | Not built. The scrubber and readers would want their bytes |
| | **Real nodes, with three calls overlaid** | Chosen. Inventory, Fetch and Delete also know the ids of *phantoms*. The new lanes for appends needed no change in it |
| entries | A command that makes up files | Not taken. It would be in the product |
| | **Real commits, 2,000 to a call** | Chosen. 2 million take 50 s. The same call deletes garbage |
| silence | Dropping calls inside the process | Not built for file nodes. Streams, lanes and probes would each need it |
| | **A process for each doomed rack, which is stopped** | Chosen. It also has the rack's log writers, which would otherwise move to new segments after their death |

## What went wrong

- **Real nodes are dear.** 600 of them take about two cores at rest. On eight cores shared with builds, the first two runs at full size never got past their commits. Three network threads served 280 nodes, and got a 14th of a core each among 120 runnable threads. Heartbeats came late, every caller sought another path, and the process ran out of files.
  A process now has at most 280 nodes and a thread for each 16, and does not scrub. `--file-nodes` makes the fleet fit eight cores.
- **Elections are not fair.** We restarted the catalog's leader until the member in the doomed rack won, and expected five tries. One run took 29. The drill now dooms the rack that leads, and starts a coordinator there.
- **A new client cannot join during a takeover** unless a server vouches for the coordinator, and stand-ins do not. The followers' witness made its first call just then.
- **The balancer moved shards while they got their files**, so it is off until then.

## What it leaves out

Heirs open nothing, so the timeline ends at the last command. Servers do not hold calls open at the catalog, which `bench catalog` does. With `--with-leaders`, `known_s` includes the seconds for which the catalog's status waits for its frozen member.
