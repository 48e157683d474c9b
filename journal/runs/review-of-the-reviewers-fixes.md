# The reviewers' own fixes, as a second reviewer attacked them

Those who attacked the first fixes made fixes of their own. Somebody who wrote none of them read those. [The checks that they changed](../changed-checks.md) are listed with the others.

All by reading, except the time and the quarantine, which were also run in virtual time. Nothing was run with real processes, and HDFS was not run.

| fix | what was tried | found |
|---|---|---|
| The running time | One odd server when a coordinator wakes; a catching up beside a step; the new count of steps wherever it is stored or compared; a server whose first answer is ignored; mergers of lines that have not been left | A lost put, [now fixed](../bugs/catching-up-expired-a-put.md). Cells that come back, [fixed later](../bugs/woken-coordinator-takes-the-time-back.md) |
| The bound on former limits | Whether it counts the families as altered, and can refuse what does not grow | Nothing |
| Conditions that are read early | A look ahead that ends within a column, negative limits, an alteration meanwhile, waiters that leave out of turn | Nothing |
| Cut rows | Two readers at one instant, and sources that were let go | Nothing |
| Logs that HDFS has closed | A recovery that begins during a fence, an earlier segment, a sound one that cannot be read for now, two fences | Nothing. But a loss that was accepted stays accepted, so a copy that is out of reach for a moment is then not waited for |
| Abandoned operations and writes | An answer after the abandonment, a client that closes, a swept queue | Nothing new. A submission can still be sent once more in the instant in which its caller leaves, which is [K18](../bugs/abandoned-attempt-lands-after-its-retry.md) |
| The last server, and drains | The removed case; drains during a recovery that does not end | Only what the table above says |
| Mounts, and read-only disks | A mount between the look and the record of the format; a survey of a copy that cannot be opened for writing | Nothing. The first needs a mount within one short sync, and the second fails rather than give a length |

Four later fixes were read once, and quickly: the time in commands, servers that nobody can call, tunnels that are given notice, and the turns of handshakes. Nothing was found, and they removed or altered no line of an existing check.

The second reviewer's own fix, in `Leads`, has been attacked by nobody else.
