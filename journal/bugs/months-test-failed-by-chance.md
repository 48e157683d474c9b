# The simulated months failed by chance

Id: none (a fault of a test). Status: fixed.

Found by: a full run of the tests.

**How it showed.** In one full test run `MonthsSimulationTest` said that instances of `Locator` kept growing: at most 65 in the second quarter, and at least 80 in the last. Some twenty other runs of the same seed passed.

**Cause.** We found no leak. Runs of 16, 32 and 64 days all end between 68 and 90, and 16 days at `0c425d1a` do too, though that does not rule out a very slow one. Each sorted file has three locators, on its server and both coordinators, and the number of files goes up and down between 10 and 21.
The rise that the check allows the files is about 16 locators, but it allowed the locators only about 12.

The run does not repeat from its seed after the fifth day, and did not at `0c425d1a` either. That is when the block cache fills. With a cache that never evicts, four runs gave the same log, line for line, so the cause is in its eviction:
its library, Caffeine, admits a block by chance now and then, and takes that chance from `ThreadLocalRandom`, which no seed can set.

**Fix.** An `Environment` now says whether its run must repeat from a seed. If so, the block cache evicts what was read longest ago (`LruStore`). Three runs of the months then gave the same log, line for line.
`BlockCacheTest.inARunThatRepeatsFromItsSeedTheSameReadsMissTheSameBlocks` fails without it.

**Cost.** None for real nodes, whose cache is as it was. The simulation no longer runs Caffeine's eviction; the other tests still do.

**An earlier change, which stays.** It left 2 runs of 40 failing. For the five classes of which each file needs several, the check now counts only the instances beyond those that the files need. The limits, the workload and the seed are the same, and the files keep their own check.
A leak of such objects now stands out from a smaller and steadier count.
One of the longer runs failed on the collector's fillers, which mark gaps in the heap. They were already left out of its bytes, and are now left out of the counts too.

**An independent reviewer** found the old check wrong, and the new one tighter for objects that leak apart from files. **It is weaker in one respect:** a growth of the files themselves now meets only their own limit.
That catches about six more files, where their locators used to catch four.

**What did not help.** The first form of this fix named three classes, and the next full run failed on a fourth, `Copy`. We then compared every class with the number of files over four runs, which also found `Sequence`.
A longer run: the count follows how far the time series has moved through its shards, and not the days.
