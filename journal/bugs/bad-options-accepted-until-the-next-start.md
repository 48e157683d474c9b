# Bad options were accepted, and stopped a node at its next start

Id: O7, O8. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**O7.** While a machine's nodes were running, `machine up --config BAD` saved its options and exited with 0. Only a node that starts reads them, so the next restart failed, perhaps with nobody there.

Before new options replace old ones, `machine up` now runs `refloat run ROLE --check` once for each of the machine's roles, with the heap and the `-XX` options that the node would get. If one fails, the old options stay.
A file that is edited afterwards is not checked again: use `--check` for that.

**O8.** `run catalog --check` accepted `--snapshot-every=0`, and a member that was not in its own list. `run coordinator --check` accepted negative sizes. Those roles made their settings only when they really started.
Now the check makes the same settings, as a server's always did.

**Tests.** `MachineCommandsTest.optionsWithWhichANodeCouldNotRestartAreNotSaved` and all four cases of `NodeOptionsTest.whatWouldStopANodeFailsItsCheck` failed without the fixes.

**Cost.** Changing a machine's options starts one short JVM for each role. `machine up --dir` alone, which the timer runs, does not.
