# The procedure engine's clocks

The engine had one clock, the active coordinator's monotonic one. It [stood still in outages](../bugs/deadline-stood-still-in-an-outage.md), so deletions came late, and [followed any leap](../bugs/one-clock-deleted-snapshots-and-tokens.md), so others came early.
No single clock can err on the safe side of both, so there are four.

| clock | used for | errs |
|---|---|---|
| The process's own | timers, which only say when to look | either way, harmlessly |
| The log's, held to the running time by `EnginePace` | tokens, undo, leases of loads | late: it stops while no other machine confirms it |
| The same, but running on while unconfirmed | every deadline | early |
| The cluster's time | a snapshot's expiry, with the log's; deadlines that must pass in an outage | as most machines do |

These were weighed, and not built.

| option | why not |
|---|---|
| Only cap the gain of each turn | A fast clock gains a little in every turn |
| Stop the one clock until machines vouch for it | Its timers drive the polls that would vouch |
| Add an outage to the log's clock | The running time leaves out a stop of the whole cluster. Every outage of a minute would also abandon all loads |
| Expire snapshots by the agreed time that compactions use | It is one to two minutes behind, and a snapshot is to go at its time |

The first version of `EnginePace` never made up for a pause. That would have kept tokens for ever in the simulation of months, which skips time on all machines together.
It also left a held call comparing its timer with the log's clock, so the core spun once the two differed. The test of a fast clock found that.
