# A put at the timestamp that HBase's API shows can vanish

Id: G4. Status: open.

Found by: a tester of the clients and connectors, with real processes.

It is cured for increments and appends through a gateway. It is open for other cells that a server stamped.

## What a user sees

A cell is written by Refloat's own client, or by a `SetCell` at the server's time (-1). A program reads it through HBase's API, and overwrites it with a put at the timestamp that it was shown.
The put is acknowledged, but the old value stays the newest. Put with no timestamp, or with a later one.

## What is known

**How it showed.** An increment or an append through HBase's API, then a get, then a put at the cell's timestamp: 50 of 50 puts were never seen.

**Cause.** Servers stamp in microseconds, and HBase's API shows and takes milliseconds. The put lands up to 999 microseconds below the version that it was meant to replace.

**Fix, for increments and appends.** A gateway now has them stamped as Bigtable does: with the whole millisecond, or in place of the newest version if that is no older. They read their column anyway, so this is exact.
`MutationsTest.aPutAtTheMillisecondOfAnIncrementReplacesIt` and its twin for appends show it.

**Cost.** The protocol has one more kind of mutation, `whole_millis`. Increments or appends within one millisecond now leave one version, and one that meets a timestamp in the future replaces that version. Native increments are as they were.

**What is left.** `MutationsTest.aPutAtTheMillisecondOfANativePutReplacesIt` is expected to fail.

| cure | why it is not built |
|---|---|
| Stamp every put with the whole millisecond | Native puts of one millisecond would replace each other, though each is promised a version |
| Round down only a gateway's puts at the server's time | One would hide behind a native put of the same millisecond, unless every such put read its column first. It does nothing for native cells |
| Let a gateway's put at a whole millisecond replace all versions within it | This would be right, and is left to try. It needs a read before every put, or a tombstone for a range of time |
