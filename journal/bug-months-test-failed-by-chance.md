# The simulated months failed by chance

Id: none (a fault of a test). Status: fixed.

**How it showed.** In one full test run `MonthsSimulationTest` said that instances of `Locator` kept growing: at most 65 in the second quarter, and at least 80 in the last. Some twenty other runs of the same seed passed.

**Cause.** It is no leak. Runs of 16, 32 and 64 days all end at about 80, and `0c425d1a` shows the same figures. Each sorted file has three locators, on its server and both coordinators, and the number of files goes up and down between 10 and 19.
The check allows the files a rise of 4, which is 12 locators, but allowed the locators only 5.

The run does not repeat from its seed after the fifth day, and did not at `0c425d1a` either. That is when the block cache fills, and we suspect its library's own random numbers. **That is not shown, and not cured.**

**Fix.** For the three classes of which each file needs several, the check now counts only the instances beyond those that the files need. The limits, the workload and the seed are the same, and the files keep their own check.
A leak of such objects now stands out from a smaller and steadier count.

**What did not help.** A longer run: the count follows how far the time series has moved through its shards, and not the days.
