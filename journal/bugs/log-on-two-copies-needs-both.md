# A log that was written on two copies needs both after a restart

Id: F3 (what is left of it). Status: open.

Found by: the independent hunt at `0c425d1a`.

## What a user sees

While one rack of three is away, logs go on with two copies. If one of those two nodes is then lost and the other restarts before repair has made a third, the log cannot be fenced and its shards stay offline.
Nothing is lost. Start the lost node again, with an empty disk if its own is gone.

That advice could itself lose writes with no error, if the restarted node's disk was an old one: the fence found 5 entries of 6. It is now refused, by [the record of each log's length](two-old-disks-look-like-a-shorter-log.md),
unless the old disk lacks only the last second.

## Why there is no cure

The restarted node's disk may be an old one, and only the lost node could tell. To go on could lose acknowledged writes without a word. [The page of F3](unused-spares-blocked-the-fence.md) has the argument.
To refuse writes instead while a rack is away would make every lost rack an outage on three racks. On four racks or more a log has three copies also then.

`TwoCopiesTest` has both histories, which look the same to every node that runs. In one the restarted node's disk is sound, and the test, which wants the fence to end, is expected to fail.
In the other that disk is old: the fence is refused, and has every entry once the lost node is back. A rule that passed the first would lose an acknowledged entry in the second.

## A shorter window

After a quick restart of the third node, its writer suspected it for the rest of 3 s, and stayed on two copies meanwhile. A restart now clears the suspicion, and the log is on three copies within a second.
`TwoCopiesTest.itIsOnThreeAgainWithinASecondOfTheThirdNodesRestart` failed without that for outages of 0.3 and 1.5 s. With two file nodes or more in each rack or zone, a log has three copies even while one is away.
