# Fixes that are written and not merged

None of these has passed CI. Apply one with `git apply --3way`, finish it, and delete it here.

| patch | for | state |
|---|---|---|
| [known](known.patch) | Expected failures for about 35 open bugs | Not known to have run |
| [oldlogs](oldlogs.patch) | Tests of K34's undone move, CL17 and N6 | They fail, and are not marked. CL6's never failed, so drop it |

## Designs, from reading alone

- **K34.** Servers repeat their recent opens and closes, and a successor adopts them in order of epoch if their files match its state. That would not cure lost splits or merges.

## Leads to lost data, none reproduced

- The coordinators' log goes back to a closing shard, whose owner answers the repeated close before it repeats its handover.
- After it has gone back, a lost epoch is given to another shard before the first heartbeat.
- A given deadline may run late if all machines are suspended, with no takeover.
