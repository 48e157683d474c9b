# A standby that cannot read the lost log deposes the coordinator that has the state

Id: CO8. Status: fixed.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

The three file nodes of the coordinators' current segment stayed down, which is past the fault model. In 3 of 6 runs the standby fenced the active coordinator after a minute, just before that would have saved its state. None became active again. With no standby, both runs were rescued.

## Cause

`Standby.follow` counts each failed read towards a takeover, and gets there in about 60 s. `LogRescue` acts only once storage calls the log lost, which takes up to 70 s.

## Fix

Before a standby claims a generation, it seals the log's open segments and reads all that is sealed (`LogReplayer.readAheadOfFence`). That stops no writer, and fails where the takeover could not be finished. Only one that reads well and has been told to take over skips it. A standby that cannot read also looks for a newer snapshot.

To save the state sooner would only shorten the race. To spare the writer only for a sealed segment would miss nodes that die silently, since the standby may act before the writer has sealed theirs.

## Test

`BlindStandbyTest` was seen to fail in all three cases: nodes that crash, nodes that fall silent, and a standby that restarts.

## Cost

A takeover for silence takes a lookup and a read more. A blind standby sends the live writer to a new segment about once a minute.

## On HDFS

There nothing is sealed ahead, so a blind standby still deposed the active coordinator. It cannot simply wait until it can read: after its DataNodes have restarted, an open log is readable only once it is fenced.
From version 11 it reads [the twin log](../decisions/twin-log.md), which lies on other DataNodes. `TakeoverTest.aStandbyThatCanNeverReadOneLogLeavesTheActiveProcessAlone` runs on the storage in memory, which lacks the same step, and `HdfsSidesTest` shows the placement. No coordinator was run on an HDFS that had lost those DataNodes.

## What is left

A standby on HDFS that can read neither log still deposes the active coordinator. That takes the DataNodes of both to be away: six, in a cluster that has so many.
