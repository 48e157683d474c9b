# `machine up` saves some bad options of the JVM

Id: O11. Status: open.

Found by: a tester, with real processes, who attacked the fix for O7.

## What a user sees

While a machine's nodes run, `machine up --jvm-option=-javaagent:MISSING` exits with 0, and the nodes fail at their next start. So does any bad option that begins with neither `-XX:` nor `-Xm`.
Restart one node after you change such an option.

## What is known

The check starts a short JVM, and leaves those options out because they may name a log or a port that the running node has. No fix has been tried. It could pass on all but logs, agents and properties, and see that the files of those exist.

`MachineCommandsTest.norIsAnAgentThatDoesNotExist` is expected to fail.
