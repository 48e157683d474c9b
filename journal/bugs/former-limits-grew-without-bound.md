# A family's former limits grew without bound

Id: C15. Status: fixed.

Found by: reading, during the work on an earlier fix.

A family [remembers the limits that were raised](../decisions/raising-limits.md), unless a later entry hides all that they did. Going back and forth therefore costs nothing. But a script that raises the number of versions by one, again and again, adds an entry each time, and each is needed.
Every coordinator holds them, every open of a shard carries them, and a read may look at each for every cell. The bound on all families together did not count them. This was found by reading; no cluster was seen to fail by it.

They now count towards that bound, and a family has at most 1,000. An alteration beyond either is refused with a clear error, and changes nothing. Both tests of `FamilyLimitTest` were seen to fail before the fix.
