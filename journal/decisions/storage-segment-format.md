# One format for logs and files, checked by length alone

## The problem

A copy must be checkable by the node that holds it, by the node that fetches it and by the reader, also for a small
range, and a torn tail must be told from good bytes. The starting design gave each sealed copy a checksum in the catalog
and each segment a header.

## What we built

A copy is frames and nothing else: CRC32C, length, number, payload. A log has a frame for each entry; a file is one
segment with a frame for each 4 KiB, so a range maps to frames by arithmetic. The checksum also covers the segment's id.

One writer writes each numbered frame once. So a copy whose frames verify up to some length holds the only bytes that
the segment can have there, and neither the header nor the catalog's checksum has work left to do. An old disk can only
be *short*. A fence needs no checksum from a witness, so a witness answers from memory, even while its disk hangs.

The cost is 16 bytes a frame: 0.4% of a file. `FramesTest` flips every bit and cuts at every byte.

## Options that were reasoned about, not built

- *A file as a chain of 8 MB segments*, each retried whole. It makes a silent node in mid-file trivial, but 90 TB would
  be 11 million catalog entries. Instead a copy that lags is dropped, the writing goes on, and at the commit another
  node fetches the file. That commit is slower by one copy of the file.
- *Orphans by timeout.* A copy that the catalog does not know may belong to a dead writer or a slow one, and no timeout
  on the node can tell which. Each id carries the catalog's era instead; the catalog refuses ids that are too old, and
  only then are their copies garbage. The same rule stops a late duplicate of `CreateLog` from reviving a deleted log.

## Limits

Damage is told from a torn tail only when a good frame follows the bad one. Damage to a length field, or to the last
frame, looks like an old disk. That is safe with one bad disk, but with two it can go unreported.
