# A coordinator resigned with the only copy of the state

Id: OT16. Status: fixed.

Found by: an independent test of the operator's tools, on real processes.

**How it showed.** The three file nodes with the start of the procedure log went for good, which is past the fault model. Before storage had stopped waiting for them, the only server was down for 15 s. The only coordinator resigned and never became active again, in both runs. With the server left up, every row was read.

**Cause.** `IsolationCheck` makes a coordinator resign whether or not its log can be read. It then dropped its ledger and replayed from storage. [`LogRescue`](lost-procedure-log-went-unnoticed.md) acts only once storage calls the log lost.

**Fix.** A coordinator that resigns or stops first logs what is left and fences its log, as before, so no standby waits. It then reads the state back as a restart would (`Resignation`). If that fails, or takes over 5 s, it saves a snapshot from memory. If neither works it keeps the ledger and tries both again, unless its process is stopping. It also finishes applying changes that it had logged ahead, so that the ledger is just what the log holds.

| option | verdict |
|---|---|
| Keep the ledger while following the log as a standby, and save it at the first failed read | An earlier attempt, held back for want of a test. It does nothing for a process that stops |
| Always save, and read nothing back | Simplest, but a lone coordinator whose servers are all dead resigns every 10 s. That is too soon for any term to drop old snapshots, so they would pile up |
| Read back before the fence | A standby would wait for a whole replay |
| Save when deposed too | The ledger is then ahead of the log, and a successor may have ended that log sooner |

**Tests.** `ResignationTest` was seen to fail: no coordinator answered. An earlier simulation of the same steps had passed without a fix. This one has storage wait 90 s for dead nodes, where the simulation's usual is 2 s, which is the likely difference. `SnapshotsTest.aProcessThatResignsSavesItsStateOnlyIfItCannotReadItBack` and the test after it cover a stop, and storage that takes no snapshot for a while.

**A fault of that fix (TL2).** An independent tester read it against full disks, which take no snapshot. Each try gave up its read after 5 s and began anew, so a coordinator whose replay takes longer never became a standby again. Full disks also let the log grow, and with no coordinator no table can be dropped to make room.
The read now goes on beside the tries to save, and begins anew only if it fails. A limit that doubles would have worked too, but throws each slow read away. `SlowReadBackTest` was seen to fail.

**Cost.** One more replay before the process is a standby again, or ends. The heap has two ledgers meanwhile, as it does for every snapshot.
