# Chaos left its history unchecked, and tests assumed too much (CI4, CI7, CI8)

A review of three failed runs of CI found these at `4aec7cd4`. None is a fault of the store. Each either failed a run by itself, or hid why one had failed.

| what showed | cause | fix |
|---|---|---|
| After an early violation, `drill chaos` stopped at the file `undo/0/record`, with `acknowledged_writes: 0` | The shim began to record the disks' writes at the first storm. With no storm, the last power cut found no record, and its `IOException` skipped the check of the history | Recording begins before the load. The history is checked whatever has been thrown |
| A failure named logs that were gone | Only some tests kept their folders and their clusters' logs | JUnit keeps the folder of every failed test, and tests keep their clusters' logs. A violation names its exception's class |
| `ShimTest` failed before its fault, with "Channel shutdownNow invoked" | It tested the shim through the real network, which rightly replaces a slow first connection | It uses plain sockets. The drills still put the real network under the shim |
| `OutsideFaultTest`: "member 1's clock may have been wrong by 5.02 ms" | A member set its clock by 200 round trips, however slow all of them were | It goes on until one is quick enough, for up to 3,000. The limit of 5 ms stays |
| Never seen: a port that is taken between its choice and its use | Two tests released ports of the outgoing range | They claim them as clusters do |
| `MachineCommandsTest` gave a killed process 10 s to vanish | A default that nobody chose | It waits for the exit, and then demands the answer at once |

Treating a missing record as an empty one was not taken: a power cut would then lose nothing, and nobody would notice.

`ChaosTrialsTest.theHistoryIsCheckedEvenAfterAViolationBeforeTheFirstStorm` was seen to fail without the first fix. It adds half a minute to CI. The others have no test of their own.

## What is left

The test server for S3 still picks its eight ports by releasing them. `DiskVisits` calls a disk hung after 6 s, though its thread may only have lacked a processor.
