# One disk that hung kept `machine up` from starting any node

Id: F53. Status: fixed.

Found by: a developer, by reading.

## How it showed

`machine up` starts whichever nodes of a machine are dead, and a timer runs it for that purpose. With one data disk hanging, it waited for ever and started nothing, so a node on another disk stayed down.

## The cause

It first read the file `format` in each node's folder, so as to start nothing on a machine with another build's data. It read them one after another, with no limit on the wait.

## The fix

It reads them all at once, and waits no longer than for any call to a disk. A disk that has not answered by then is named, and passes, as one that cannot be read already did. Its node still checks the format for itself before it writes anything.

## The test

`MachineCommandsTest.oneDiskThatHangsDoesNotKeepTheOtherNodesDown` puts a named pipe in the file's place. Without the fix the command had not ended after a minute. No disk that really hangs was tried.

## What it cost

If every folder with another build's data is that slow, the nodes that have no folder are started. They cannot join a catalog of another format.

## What is not covered

The command still looks whether the folder of a dead node exists before it starts that node, and with new options it looks at each folder. The kernel normally answers that from memory; if it asks the disk, the command waits.
A kernel may also keep the command's process from ending until its read returns. The nodes have been started by then, but the timer does not run the command again meanwhile.
