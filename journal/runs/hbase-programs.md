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

At `04d260c9`, gets, puts and scans were within 2% of the native client's medians, which is less than the runs vary.
In the three rounds, the 32 processors waited for their host for 48, 2 and 18 s in the native runs, and for 54, 5 and 14 s in the others. A run took about 105 s.

Batches reach 0.79, and every run was below every native one. For each processor-second of the whole machine they wrote 29,500 to 31,800 rows, against 35,600 to 41,900: about 7 microseconds more for a row.
The cause was [waking the caller](../decisions/hbase-api.md#batches).

## At version 13

All four programs gave HBase's answers again, at `1b5b6807`. Spark's ten splits had 3.23 to 4.25 MB.

[The benchmarks](../../docs/benchmarks.md#gets-scans-and-puts) have the rates of HBase, and of Refloat through HBase's API, on 32 cores of an AMD EPYC. Each round first ran `3f53cb44` through that API, and then the same with the changes to batches: our own client, HBase's API, and HBase.
The processors waited for their host for 12, 1 and 1 s in the first part, which took 90 s, and for 40, 13 and 8 s in the second, which took 270 s.

| a second | our own client | HBase's API at `3f53cb44` | HBase's API over our client, by the medians after the changes |
|---|---|---|---|
| gets, 64 threads | 129,400; 140,200; 133,600 | 114,500; 128,500; 123,200 | 0.98 |
| gets, one thread | 2,010; 2,370; 1,920 | 1,630; 2,040; 2,340 | 1.27 |
| scans of 50 rows | 50,500; 54,500; 53,500 | 49,600; 49,400; 51,500 | 1.03 |
| rows in long scans | 3,510,000; 3,820,000; 4,010,000 | 3,410,000; 3,550,000; 3,430,000 | 1.00 |
| puts | 23,800; 27,100; 24,600 | 25,600; 25,100; 27,100 | 1.10 |
| rows in batches | 636,000; 716,000; 688,000 | 575,000; 560,000; 621,000 | 1.04 |

Batches rose to 616,000, 725,000 and 715,000, which is 1.24 times the earlier median, and from 28,100-30,400 rows for each processor-second to 33,100-37,100.
Gets and scans, whose code did not change, rose by 7 to 11% between the same runs, so some of that is noise. Ratios above 1 are noise too: the API does all that the client does.

Beside HBase, the rebuilt request path shows little with one client: the ratios at version 8 were 1.32, 0.64, 0.98, 0.55 and 1.35 for gets, a lone get, short scans, puts and batches. A load of 300 clients was not run.
