# On a slow HDFS, every fence and writer piled up new files, which made it slower

Id: E14. Status: fixed.

Found by: the developer, with real processes, while looking for the cause of [a fence that took 43 s](bug-power-loss-drill-cannot-start-on-hdfs.md).

## How it showed

In `drill storage --storage hdfs` on three busy cores, the median fence took almost ten seconds. Earlier thread dumps had shown fences waiting for HDFS to take a new file.

## Cause

A fence needs one new file, and so does a writer that leaves a slow DataNode. Since some DataNodes may be bad, `SparePipelines` opens more and more files until one is ready: ten within a second, and up to 32.
It took every delay for a bad DataNode. Where HDFS was slow for everybody, each search multiplied the load that slowed it.

## Fix

A client keeps one figure for how long its new files take to open (`OpeningTime`), and a search waits that long before it opens more. The figure falls at once, and at most doubles with each file, so one bad DataNode hardly moves it.

## Test

`SparePipelinesTest.whereEverySpareIsSlowToOpenASearchDoesNotPileMoreOnTop`, which failed without the fix.

## What it cost

Just after a time in which all of HDFS was slow, a search that meets a hung disk waits longer before it tries other DataNodes.
