# On three racks, an append can wait just over a second when a rack loses power

Id: F60. Status: fixed.

Found by: the file service's simulation, in one of the closing run's thousand fresh seeds (4200773).

## What a user sees

A cluster has three racks, and one loses power. A write then waits 1.08 s, where the simulation allows a second for a fault that should be masked. Nothing is lost.

## The first guess

In that seed the rack held a file node and a member of the catalog, and another rack's disk had been failing until a second before.
On three racks [a writer needs the catalog in order to leave a rack](unused-spares-blocked-the-fence.md), so it may have waited for an election. That explains only 0.25 to 0.6 s of it.

## Test

`LeadersRackTest` cuts the power of the catalog leader's rack up to 40 times under the storage drill's load, for two seconds in every three, with the same limit of one second.

`FileServiceRunTest` still runs seed 4200773, but [the catalog's new records](two-old-disks-look-like-a-shorter-log.md) gave it another schedule, and it passes **with no cure**. We looked for a new test in three ways:

| attempt | result |
|---|---|
| 90 scripted cuts of the leader's rack, most within a second of another fault | The append waited 0.27 to 0.68 s |
| Other seeds with three racks | About ten were read, and the longest wait was 0.89 s. We stopped, since any seed would be lost again with the next change of schedule |
| Repeated cuts under the drill's load, with syncs of 8 ms and three or five members | Of 49 seeds, 44 ended with an append of 1.01 to 1.73 s, all within 19 cuts. That is about one cut in seven |

So the failing disk is not needed, and the wait can be well over 1.08 s. Each of those cuts came a second after another rack's return.

The other five seeds ended first with a fence over its limit of 3 s: four took 3.0 to 3.6 s, and one 12 s. The script does not wait for repair between cuts, and until then a fence may need the rack that is down (`MaskedWaits.excuseFences`).
That was our guess, and it explains two seconds at most. The test now judges fences too.

## The causes

All three come from a node that loses power and is back before what we last knew of it has run out.

1. A client has one call at a time to each member, to ask who leads. A member that lost power with that call was not asked again for 3 s, though it was back and had become the leader. Now each search begins afresh.
2. A fence that needed a node which was down waited for its call's whole 3 s, and then called again. With a cut every 3 s it could miss the node each time, hence 3, 6, 9 and 21 s. Now it calls as soon as the catalog shows a restart (`TokenRevocation`).
3. A node stayed a suspect for 3 s though it had restarted, and the late failure of an old call made it one again. So no spare was made that avoided the *next* rack to fail. Now a restart clears it.

We ran the test's script on six seeds, 240 cuts in all, and counted the cuts with a long wait. Each row includes those above it.

| | an append of 1 s or more | the longest | a fence over 3 s | the longest |
|---|---|---|---|---|
| Before | 23 | 1.9 s | 9 | 15 s |
| With 1 | 1 | 1.0 s | 12 | 21 s |
| With 2 | 1 | 1.0 s | 0 | under 2 s |
| With 3, on three of the seeds, the failing one among them | 0 | | 0 | |
