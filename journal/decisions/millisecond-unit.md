# Any long as a timestamp

## The problem

HBase's timestamps are any non-negative long, and count milliseconds only by convention. Programs store `Long.MAX_VALUE - time`, nanoseconds or sequence numbers there. Ours count microseconds, so everything from `Long.MAX_VALUE / 1000` up overflowed.
Google's adapter sends all of those as one timestamp, and the gateway could only refuse it.

## Options

Only the last was built.

| option | |
|---|---|
| Map milliseconds into microseconds at the edge, in order: times 1000 up to some year, and one to one above it | Nothing in the store changes. But 2⁶³ values do not fit once some are spread out: with the year 10000 as the border, 2.7% are lost |
| A table whose timestamps are milliseconds, for every request | Simple. But the gateway and every existing program would take them for microseconds, with no error. A client would have to look up each table's unit, and its answer goes stale when the table is made again |
| **The table stores milliseconds, and each request says what it counts** | Chosen. A request that says nothing counts microseconds, and is converted or refused. A program in milliseconds works on the old `MILLIS` tables too |

## The design

`Granularity.ANY_MILLIS` is a third value of a field that snapshots, clones, truncations and backups already carry.

Time stays in microseconds everywhere: the cluster's clock, the floor for picked timestamps, former limits and writers' lags. Only cells, and the horizons that stand for cells, are in the table's unit.
They meet in few places. `FamilySpec.oldestKept` rounds up to the unit, `VersionFilter` turns a cell's timestamp into a time that saturates, and `ReadPlan` and `EditBuilder` convert for the request.

A read in microseconds that meets a timestamp which it cannot express is refused. Clamping would show two versions as one, and leaving the cell out would hide the newest.
A request in milliseconds is refused by a table of microseconds for the first of those reasons.

Exports stay in microseconds, and simply have up to 22 digits. So an export of one granularity loads into another wherever it fits, and is refused where it does not.

## A version for each increment

In a table of milliseconds an increment replaced a version of its own millisecond, so 800 concurrent ones left 182 versions, against HBase's 800. That was deliberate: steps of a millisecond carry a counter with over 1,000 changes a second into the future.
HBase accepts that, so it is a flag of the change (`addingVersions`), and the default stays. The step does not raise the shard's floor for picked timestamps, so one hot counter takes no other cell with it.

## Cost

An edit leaves out a cell's timestamp if it equals the picked time in its header. In a table of `ANY_MILLIS` it never does, so each cell takes 6 more bytes in the log. The index of a file rounds its blocks' highest timestamps up to 2²³ units, which is 2.3 hours there and not 8 s, so reads of a recent range skip fewer blocks. Neither was measured.
