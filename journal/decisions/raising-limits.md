# Raising a family's limits brings nothing back

## The problem

A family limits how many versions of a cell it keeps, and for how long. Reads applied the limits, and rewrites (seals, flushes and compactions) dropped what the limits
hid. That is fine while limits never rise. When they do, whatever no rewrite has reached yet appears again, so the answer depends on when compactions happened to run.

An independent review showed that it is worse than untidy. A flush dropped the *newer* of two values, and the older one lay in a file that the flush did not see. After the limit
was raised, a user whose role had been changed from `admin` to `revoked` was `admin` again, and a check-and-put on that value succeeded.

## The rule

A version that a limit has once hidden is gone for good. Raising a limit applies from then on. This is what a store that deleted at once would do, so it is easy to state and to model.

## Options

The hard part is to know which cells were written before the limit was raised.

| option | why not |
|---|---|
| Drop cells only in full compactions | It stops the wrong value, but what returns still depends on timing. A counter that is incremented a million times would also keep a million versions in every flush. |
| Rewrite the table under the old limits before raising them | 90 TB of work for one command, and writes go on meanwhile. |
| Divide old from new by timestamp | Clients choose timestamps. Someone who raises the maximum age in order to load old data would find it hidden. |
| Divide them by epoch, and reopen every shard | 240,000 shards would each go offline for a moment. |
| Have each shard note the edit at which it heard | That note must survive flushes, splits, merges and replay, and be known while a replay is still under way. |
| **Store with each put how often its family's limits had been raised** | Chosen. It costs nothing in a family whose limits were never raised, and one byte a cell otherwise. No other state is needed. |

The schema keeps the former limits. `VersionFilter` applies them, and reads and rewrites both use it. Former limits that a later entry makes redundant are forgotten,
so altering a family back and forth does not make the schema grow. A family keeps at most 1,000, and a raise beyond that is refused.

## Three things that were not obvious

1. **A replaced put can still be needed.** With a limit of one version, put 5 and then 6; raise the limit; put 6 again. The first 6 is replaced, but it is the only evidence
   that 5 was ever pushed out. A partial rewrite therefore keeps a put that was replaced under later limits. A full compaction drops it together with what it hid.
2. **A partial rewrite must not count across a change of limits.** It may see a put that an unseen one pushed out long ago, count it as present, and drop a newer put to make room for it.
   So it counts each put only among those written under the same limits.
3. **When does the old limit on age end?** Servers hear of an alteration at different times, and one that is cut off may go on expiring cells for a while. The coordinator
   ends it as the alteration commits, and [horizons](horizons.md) keep hidden what such a server has hidden since. Before there were horizons, a round of the servers settled the moment,
   which [lost cells when that round was late](../bugs/raise-deleted-cells-as-it-completed.md).

## A wrong guess

At first a server stored puts under the new limits as soon as it had heard of them, while the end of the old age was still open. The wide simulation showed why that is wrong, in one seed of some 400 (1330273196).
A new put was hidden by a newer version from before the alteration. The coordinator then died, the old limit ended seconds later than expected, and the newer version turned out to have expired under it.
So it had never been there, and the hidden put came back. Puts now count as made under the old limits until the end of those is settled.

## How it is checked

`RaisedLimitsTest` plays 600 random histories of one column against a sorted map that deletes at once. `ModelTest` now changes limits too, among its crashes, splits and merges.
`VersionsTest` has the review's two cases on the whole store.
