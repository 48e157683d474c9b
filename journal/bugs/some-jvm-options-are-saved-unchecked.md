# `machine up` saved some bad options of the JVM

Id: O11. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for O7.

## How it showed

While a machine's nodes ran, `machine up --jvm-option=-javaagent:MISSING` exited with 0, and the nodes failed at their next start. So did any bad option that began with neither `-XX:` nor `-Xm`.

## The cause

The check starts a short JVM, and left all those options out, because some of them name a log or a port that the running node has.

## The fix

`TrialOptions` passes on every option but those. A log is tried as another file in the same folder, which is then deleted. An agent's file must exist, and a jar must say that it is an agent.
The agent itself is not started, nor is a debugger or JMX, since each may need the running node's port. So their own arguments are tried only by a restart.

A tester broke the first version with a log that was a folder, and an agent that was no jar. It also refused a log to a device. All three are mended.

## The tests

`MachineCommandsTest.norIsAnAgentThatDoesNotExist` and the two after it.

## What it cost

Nothing.
