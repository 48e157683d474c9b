# On HDFS, writes were acknowledged from one rack

Id: E2. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** One rack's DataNodes started 15 s before the others'. Later, with every node up, writes were acknowledged that only this rack had. When it was lost, so were they.

**Cause.** We counted the DataNodes of a pipeline and never their racks. A log also stayed on its first pipeline until it had 8 MB, and HDFS repairs no open file.

**Fix.** `Redundancy` has the rule: two DataNodes, and two racks once three have been seen. Racks are learned from the NameNode each second, and from pipelines.
They are recorded in the store, since a restarted NameNode knows only those that are back.

- A log takes no batch on a pipeline that breaks the rule.
- A log whose pipeline has too few DataNodes, or one rack of several, looks for a better one every three seconds. It leaves a broken one too, even while it is idle.
- A file is committed only when the NameNode reports enough copies of *every* block.

Until a third rack has been heard of for the first time, and for a second after that, one rack is enough: nothing tells such a cluster from a small one.

**Test.** `HdfsRacksTest`, which failed without the fix, at its first step. The hunt's reproduction `HdfsOneRack` holds.

**Cost.** With three racks known and only one up, nothing is written, as on the file service. A commit makes at least one more call to the NameNode.
With fewer than three racks, each process that writes lists the DataNodes once a second. With fewer DataNodes than `dfs.replication`, each log makes and deletes a file every three seconds.
Listing DataNodes takes HDFS's superuser. Any other user learns racks only from pipelines, which we have not run.

## Attempts to break it

An independent reviewer read `Redundancy` and its callers, and found nothing beyond the limits above. Every batch checks the rule anew, and a fence's copy of a segment obeys it too. Only `HdfsRacksTest` was run.
