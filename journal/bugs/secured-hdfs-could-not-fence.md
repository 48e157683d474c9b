# On a secured HDFS no log could be fenced

Id: A1. Status: fixed, by refusing such an HDFS.

Found by: an independent review, with Kerberos on loopback.

## How it showed

With Kerberos and `hadoop.security.authorization`, 20 appends were acknowledged, and three fences of three failed. So the cluster would have served until its first server died, and those shards would then have stayed offline.

A fence has two ways to stop a writer. The first needs a token for writing, and it has only one for reading. The second is `InterDatanodeProtocol`, which then admits only the DataNodes' own principal, whatever its list of callers says.
The manual told operators to allow that protocol, which did not help.

## Options

| option | verdict |
|---|---|
| Fence with HDFS's public `recoverLease`, as HBase does | It cuts every copy to the shortest, so one old disk loses writes. That is why [we have our own fence](../decisions/hdfs-fencing.md) |
| Refuse those two settings | A client's configuration need not match the DataNodes', and a firewall has the same effect |
| **Try a fence at the start** | Chosen |

`StartupCheck` writes an entry to a scratch log and fences it while it is open. That alone is too little: without tokens the first way works, and the second is missed only after DataNodes have restarted, as in a power cut. So it also makes one call of the second kind.

Until the check has passed, the process can append to no log, so it acknowledges nothing, and a coordinator does not lead. (We first refused to *create* a log. `HdfsRacksTest` showed that this turned a wait for a second rack into a failure.) It says why in its log, and checks again. It does not exit, because it cannot always tell a refusal from an HDFS that is still starting.
The check begins as the process connects, so a standby has done it before it takes over.

`StartupCheckTest` has both cases, with a list of callers in place of Kerberos. Both failed without the check.
With the review's own set-up, Kerberos alone still fences, and with authorization too the first append is refused.
