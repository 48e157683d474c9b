# The gateway refuses Google's adapter for HBase

## The problem

`bigtable-hbase` turns HBase's requests into Bigtable's, and loses parts of them on the way. The gateway knew it by its user agent, and refused some requests, rewrote the filters of others, and let its puts replace finer timestamps.
That took 550 lines in four classes and special cases in six more, 34 tests that each started a JVM, and two versions of the adapter for CI to fetch.
It was still wrong. Four known issues listed wrong answers that no gateway could see: [GW6](../bugs/hbase-client-reorders-filters.md), [CN25](../bugs/hbase-client-loses-ranges-and-pages.md), [CN30](../bugs/hbase-client-drops-one-empty-bound.md) and [BH4](../bugs/hbase-filter-lists-differ.md).
[A differential test](hbase-api.md) then found 534 wrong answers and 4,453 refusals in 9,000 requests. Two of the faults were new, and need no odd request:

- `setLimit(5)` with `setCaching(100)` returns 100 rows.
- A plain delete removes cells that are stamped in the future, and an increment replaces one.

Our own `Connection` gave no wrong answer in that test, so HBase's programs no longer need the adapter.

## Options

| option | a program that still uses the adapter | code |
|---|---|---|
| Keep the repairs, and advise against it | gets the known wrong answers | 550 lines stay |
| Delete the repairs, and serve it as any client | gets more of them, silently: an empty range scans the table, and an old version's reversed scan runs forward | none |
| Serve its writes and plain gets, and refuse its filters | works until its first filter, and its deletes still remove too much | a list of what is safe, which the test above showed that we cannot write |
| **Refuse every call** | fails at its first call, with a message that names the replacement | one check |

We chose the last. It breaks programs that worked, but their step is a jar and two settings, and they gain exactly-once retries and about twice the speed.
The tables that they made through a gateway keep milliseconds, which is what our `Connection` needs. One of microseconds must be copied to such a table.

## Behind a proxy

A proxy may replace the user agent. The gateway used to give such a caller those refusals that cost other clients little, one of which was a scan with no ranges.
Deleting them would have turned refusals into wrong answers, and keeping them would have kept a third of the code and all four issues. So a user agent that names no gRPC library is now refused too. The cure is one setting of the proxy.
A proxy that is itself built on a gRPC library, and sends that library's name, hides the adapter as it always did. Nothing in a request tells it apart.

## What stays

`putInPlace` and `putInPlaceOfAny` were made for the adapter, and the gateway no longer calls them. They are in the released Java client, and a gateway of that release sends them during an upgrade, so clients and servers keep them.
