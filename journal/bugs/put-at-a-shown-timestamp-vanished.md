# A put at the timestamp that HBase's API shows vanished

Id: G4. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** An increment or an append through HBase's API, then a get, then a put at the cell's timestamp: 50 of 50 puts were acknowledged and never seen.
The same went for a cell from Refloat's own client, or from a `SetCell` at the server's time (-1).

**Cause.** Servers stamp in microseconds, and HBase's API shows and takes milliseconds. The put landed up to 999 microseconds below the version that it was meant to replace.

**Fix.** Each stored version now says whether a server picked its timestamp. A gateway sends its puts *in place* (`RowChange.putInPlace`). If such a put names a whole millisecond, and the column has versions in that millisecond
that a server stamped, it replaces the newest of them and takes its timestamp. The shard decides that as it does an increment, so it is atomic. `PickedVersions` seeks to the millisecond, and copies no value.

- The number of versions stays the same, so a limit on versions pushes no other out. Older versions of the same millisecond stay beneath.
- What replaces such a version counts as one too, so a second put replaces the first. So does a version that a delete of a range of time puts back.
- A deleted version lends no timestamp.
- A version whose timestamp a *client* chose is replaced only by a put at exactly that timestamp. [HBase's API has since become an exception](put-beneath-a-clients-microseconds.md), and [tables of whole milliseconds](../decisions/gateway-granularity.md) need none of this.

A tester who attacked this found [a retry that replaces an append](retried-put-replaces-a-later-append.md) and [a timestamp from a hidden version](hidden-version-lends-its-timestamp.md). Both are fixed.

**Tests.** `MutationsTest.aPutAtTheMillisecondOfANativePutReplacesIt` and its three twins fail if the gateway sends plain puts. `PutInPlaceTest` has the rules, through flushes, compactions and replay.
The program that first showed the bug loses 0 of 50.

**Cost.** A put with a timestamp through a gateway is no longer blind: the server looks at its row first, which on a cold shard means a wait for storage, and fails if the row's file cannot be read.
On four cores of a busy machine, 100,000 such puts in batches took 3.3 to 7.4 s, where puts at the server's time, which are still blind, took 2.1 to 3.1 s (four runs of each, in turn).
A client that sees microseconds reads the put back with the timestamp that it took over. Edits and files use one more bit of each cell's tag, which older cells lack, so [the formats' numbers were raised](../runs/cost-of-the-fixes.md#the-fixes-after-those).
The protocol's `Put` has a field `in_place`, and the mutation `whole_millis` is gone, so servers and gateways must be upgraded together.

| tried or rejected | why |
|---|---|
| Stamp a gateway's increments and appends with the whole millisecond | This was the first fix. It did nothing for other cells, and [broke the order of a row's timestamps](increment-stamped-below-an-earlier-change.md). It has been taken out |
| Stamp every put with the whole millisecond | Native puts of one millisecond would replace each other, though each is promised a version |
| Let a put at a whole millisecond replace every version in it | A program that writes its own microseconds, at 1500 and then at 1000, would lose the first |
