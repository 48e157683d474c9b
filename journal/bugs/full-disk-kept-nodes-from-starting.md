# A full disk that another program kept filling stopped `machine up` from starting nodes

Id: F44. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A machine's disk was full, and a runaway log took whatever was freed. Its servers died, and `machine up` could not start them again, with "No space left on device". Every shard was offline until somebody made room.

**The cause.** Each start writes the JVM's options to the node's `jvm.options`. That first empties the file, and the other program took its blocks.

**The fix.** If the file cannot be written, the same options go on the command line. The file only serves to keep `ps` readable.

**The test.** `JvmTest` failed without the fix. In the tester's script all eight restarts now succeeded, and the row was read, though one `jvm.options` was left empty.

**What it cost.** Such a node has a long line in `ps`. A node that has never run on that disk still needs room for its folders and its log.
