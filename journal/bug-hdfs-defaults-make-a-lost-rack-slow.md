# With Hadoop's default settings a lost rack may take minutes, and some set-ups of HDFS are untried

Id: K30. Status: open.

## What a user sees

On an HDFS with Hadoop's default timeouts, shards may be offline for over 60 s when a rack falls silent. Use [the settings in deploying.md](../docs/deploying.md#on-hdfs).
A pair of NameNodes and Kerberos have never been tried, and a secured HDFS may refuse the calls with which a log is fenced.

## What is known

The minutes come from reading Hadoop's timeouts, and were never measured. Most of them were in lease recovery, which the fence [no longer uses](bug-hdfs-cuts-a-log-to-its-shortest-copy.md).
But by default the NameNode offers dead DataNodes for new files for ten minutes, and logs, fences and flushes all need new files. We have not run that.
A DataNode's power cut, which was untried too, now [has a drill](bug-power-loss-drill-cannot-start-on-hdfs.md).

## Test

None: it would need real processes and minutes, and we do not know that it would fail.
