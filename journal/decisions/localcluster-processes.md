# A local cluster: finding processes, choosing ports, leaving nothing behind

Drills kill and pause nodes, many clusters run on one machine, and any drill may itself be killed. A stray
paused JVM, or a signal sent to the wrong process, is the sort of thing that nobody forgives a test tool.
Where an option below is not in bold, it was reasoned about and not built.

**Which process is a node?** A file of process ids names a stranger after a reboot, and misses a node whose
starter died before writing it. Adding the start time mends only the first. **Each node carries its folder on
its command line**, and is found by reading the process table. Nothing can be out of date, and `cluster down`
works even after the folder was deleted.

**Signals** are sent with `kill(2)` through the foreign function API. Running `/bin/kill` would put the start of
a program between the recorded instant of a fault and the fault. A pause returns only when every thread has
stopped, because one that is in a system call can still change the disk that the drill is about to copy.

**Ports.** Port 0 changes with each restart, and a catalog member is known by its address. Probing for a free port
is not enough either: a node that a drill has killed leaves its port free, another cluster takes it, and two
clusters talk to each other. An address in 127/8 for each cluster would do, but not on macOS. So **a port is
claimed by a link** in the temporary folder, which points to the cluster's folder and lapses with it. Ports are
drawn from 10,000 to 32,767, below those that outgoing connections get.

**Cleaning up.** A shutdown hook does not run after `kill -9`, and a paused node cannot watch its parent. So a
throwaway cluster has **a shell that waits on a pipe** from the drill, and cleans up when the kernel closes it.
`ThrowawayClusterTest` kills the drill both ways while a node is paused.

**Sizing.** Each JVM is told of 4 to 8 processors, which bounds its collector, compiler and network threads in one
go; an idle file node then has about 42 threads and a catalog member 54. Heap limits are shares of the machine's
memory, about 4.5 GB in all for the default cluster on 8 GB. All use G1 with a 50 ms goal. The serial collector is
smaller, but stops the world for time in proportion to the heap, and a long pause gets a server evicted.
Pauses with 6 GB heaps have not been measured yet.
