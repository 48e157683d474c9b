# On a slow HDFS, every fence and writer piled up new files, which made it slower

Id: E14. Status: fixed.

Found by: the developer, with real processes, while looking for the cause of [a fence that took 43 s](power-loss-drill-cannot-start-on-hdfs.md).

## How it showed

In `drill storage --storage hdfs` on three busy cores, the median fence took 5.3 s, and 9.6 s beside a compiler. Earlier thread dumps had shown fences waiting for HDFS to take a new file.

## Cause

A fence needs one new file, and so does a writer that leaves a slow DataNode. Since some DataNodes may be bad, `SparePipelines` opens more and more files until one is ready: ten within a second, and up to 32.
It took every delay for a bad DataNode. Where HDFS was slow for everybody, each search multiplied the load that slowed it.

## Fix

A client keeps one figure for how long its new files take to open (`OpeningTime`), and a search waits that long before it opens more. The figure falls at once, and at most doubles with each file, so one bad DataNode hardly moves it.

## Test

`SparePipelinesTest.whereEverySpareIsSlowToOpenASearchDoesNotPileMoreOnTop`, which failed without the fix.

## Runs, and what is not explained

`drill storage --storage hdfs --shape small --seed 1554769956` on three cores. No run had a violation. The runs after the fix also have [that of K30](hdfs-defaults-make-a-lost-rack-slow.md), so the gain is that of both.

| | fences | median | longest |
|---|---|---|---|
| before | 344 | 5.3 s | 76 s |
| before, beside a compiler | 304 | 9.6 s | 73 s |
| after, three runs | 443, 490, 467 | 3.5, 2.5, 3.5 s | 86, 35, 48 s |

**The longest fences are not cured, and they are not one wait.** In the last two runs we sampled every fence that took over 8 s. A fence is timed across all its tries, and this drill leaves 2 s between faults.
On these cores a killed node took 15 to 27 s to return. So the fence of 48 s ended just after two racks of four had been dead, and then the NameNode. With two racks dead, the one DataNode that had a copy
answered no fence within 3 s for about ten seconds, for all its logs at once. That looks like overload, but we have not shown it.
The run with 86 s was not sampled. It also took 28 s to finish after its last fault, with nothing in any log, and we do not know why. The sampled run whose log we kept took 8 s.

## What it cost

Just after a time in which all of HDFS was slow, a search that meets a hung disk waits longer before it tries other DataNodes.
