# Checks that changed with the fixes for HDFS

Judged by an independent reviewer, who had not written them.

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `TestHdfs` | Four DataNodes in four racks, which restarted on new ports | The same by default, but they keep their ports, and a test may choose the racks | The change. No assertion went. A DataNode that returns at another address is no longer tried; a fence does not count its copy towards the quorum |
| `HdfsFaultTest` | Took the store's only folder for the cluster's | Finds it by the cluster's id, and has more tests | The change, which follows the format. As strict |
| `aWriterNeverRebuildsABrokenPipeline` | New | Kept, with a second test beside it | Neither: it passes without the fix. The second does not |
| `PlainCluster` | Its coordinator's storage never failed | A test may make it fail | The change. Nothing differs by default |
| The shim | Always built with `links.c` | Built without it on HDFS | The change. On HDFS it kept the cluster from starting, so nothing was checked there before. The file service gets the same shim |
| `ChaosDrill.TUNING` | One list of options | The same list, built in two steps so that HDFS can leave out the catalog's | The change. Chaos gets the same options |

The reviewer changed these while [fixing E13](bug-hdfs-closes-an-abandoned-log-by-itself.md), and [a second reviewer has judged them](changed-checks-second-round.md).

| check | what it was | what it is now | why |
|---|---|---|---|
| `anOldCopyCostsNothingInASegmentThatHdfsHasClosed` | Expected to fail: it demanded every entry | Replaced by one that demands an error, and a way on | HDFS has deleted those entries |
| `zerosCountForNothingInASegmentThatHdfsHasClosed` | Demanded every entry at once | Demands a refusal, and every entry once the loss is accepted | Weaker in availability, on purpose: such a log cannot be told from one that was cut |
| `HdfsFaultTest.addBytes` | Appended to a segment's block | Appends a new block. The assertions are the same | An append to the old block changes its stamp, as a lease recovery does |
| `HdfsRestartTest`'s logs | Had any number of segments | Have one | A harm could miss a short last segment, and fail the test by chance |
