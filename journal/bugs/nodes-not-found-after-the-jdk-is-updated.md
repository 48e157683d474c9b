# After the JDK was updated, `machine down` stopped nothing

Id: O6. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A new `bin/java` was renamed over the old one while nodes ran, as a package manager does it. `machine status` then called every node dead, and `machine down` exited with 0 while all six still served.

**Cause.** A node is known by a mark that follows `java` on its command line. Java reports that line with the present name of the program's file, which had become `java (deleted)`. The commands for a local cluster shared the fault.

**Fix.** The line is read from `/proc`, as it was given. And `machine down` fails if anything still listens on a node's port, whatever the reason that its process was not found.

**Tests.** `ProcessTableTest` and `MachineCommandsTest.downFailsWhileAProcessThatItCannotFindHasANodesPort` failed without the fix.

**Cost.** `machine down` also fails, after stopping the nodes, if some other program has taken the port of one.
