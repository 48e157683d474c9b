# One process for each member of the catalog

## The problem

Raft's majorities overlap only if a member is one process. A name can pass to a new machine while the old one lives, and that [lost committed files](../bugs/replaced-machine-came-back.md).

## The options

Only the last was built. The others were judged by reasoning.

| option | why not |
|---|---|
| A member calls its own address before it joins or stands | Many machines resolve their own name to themselves |
| A voter calls the candidate back | Members can disagree on a name, through caches or files of hosts. Each side then has its majority. A leader that was only paused needs no vote |
| A new disk needs `catalog replace` | A lost disk would need a human, and a copied disk would pass |
| Each process takes a higher number as it rejoins | |

## The choice

[The rejoin](catalog-old-disks.md) already makes a member safe whose earlier process is dead. The numbers make that process as good as dead. Every vote, append and confirmation carries all the numbers that its sender knows, and one from or to a superseded process is refused.
A new process goes only by answers that were given after their senders had its number. If a member is silent, the rejoin raises the term of enough others, and so nobody is elected again without learning the number from one of them.

Which of two processes should win is a separate question, on which safety does not rest. Before a process takes a number, the others call its address, and object if another process answers. Silence is no objection, or a one-way cut would keep a member out.
A process that is superseded rejoins, and so the one that the name leads to wins in the end.

The numbers are kept only in memory, and a member that restarts learns them in its census. They begin at the wall clock, which matters only if every other process has restarted while a superseded one was paused.
`rejoin.pml` does not model them.
