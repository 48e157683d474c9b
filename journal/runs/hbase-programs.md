# Published programs for HBase, and the cost of its API

## Programs

[testing/hbase-programs](../../testing/hbase-programs/README.md) ran each program on a standalone HBase 2.6.4 and on Refloat, on Java 17, and compared what they printed.

| program | result |
|---|---|
| JanusGraph 1.1.0 | the same answers, at the first try |
| Spark 3.5.3 | the same. The table had most of its bytes in a tenth of its rows. With 4 MB asked for, its large shard gave ten splits of 3.49 to 4.02 MB |
| RowCounter, Export, Import, CopyTable, HashTable, SyncTable | the same totals and cells. CopyTable and SyncTable also work from HBase to Refloat |
| the Thrift server, with happybase | **could not compact a table**, and gave the same answers once that was fixed |

The Thrift server tries a name as a region's, and as a table's if that throws `IllegalArgumentException`. We threw `UnknownRegionException`, as HBase's asynchronous admin does. Five methods of the blocking one now throw the former.

Two differences were the comparison's own fault. It first spoiled a copy with deletes, and SyncTable could repair that on Refloat but not on HBase, where the deletes hid the older cells that it put back. That is the difference which the manual lists first.
It also compared the counters of single tasks, which follow the splits, and counters of scanned rows, which the manual says differ.

Import and CopyTable open ZooKeeper in their mapper to read a cluster id, and no setting replaces that. Only a stand-in for ZooKeeper, or a class that hides HBase's own, would spare them. Neither is clean, and whoever copies from HBase has a ZooKeeper, so the manual says to keep it.

The gateway's tests, run for [another change](../decisions/no-hbase-adapter.md), found [HP1](../bugs/refused-page-stayed-in-the-gateway.md).

## What the API costs

[The benchmarks](../../docs/benchmarks.md#through-hbases-api) have the rates, at `04d260c9`. Gets, puts and scans are within 2% of the native client's medians, which is less than the runs vary.
In the three rounds, the 32 processors waited for their host for 48, 2 and 18 s in the native runs, and for 54, 5 and 14 s in the others. A run took about 105 s.

Batches reach 0.79, and every run was below every native one. For each processor-second of the whole machine they wrote 29,500 to 31,800 rows, against 35,600 to 41,900: about 7 microseconds more for a row.
That was not profiled. `BatchRun` gives each row a list of steps, a plan and several futures, where the native client sends the list in one call. A path for batches of plain puts is the first thing to try.

HBase itself was not measured again, and the comparison's run on it has not been repeated since it came to share its program.
