# Opening a shard without the catalog

## The problem

The coordinator recorded each sorted file by its name, so an heir had to ask the catalog where the file lay before it could read it. At Tidewell that is 86,000 lookups for a rack, which a review put at over a second of the catalog's
one leader. They came at the worst moment, since the leader is also needed for fences, and may itself have been in the lost rack. Logs and manifests already carried *locators*, which say where the copies lie. Sorted files did not.

Now a flush or compaction reports its file's locator, the coordinator keeps it with the file, and the command to open hands it on. An old locator can only cost time, because a segment's id is part of every checksum.

## Keeping them fresh

Repair and the balancing of disks move copies, and a file may live for months. A locator that was only written once would slowly bring the lookups back, and only in old clusters, where no short drill would show it.

| option | verdict |
|---|---|
| Look a file up when its known copies fail | Readers [already do](storage-peer-health.md#readers-learn-where-copies-have-gone), and it stays as the fallback. But the last good copy fails exactly when a rack is lost |
| Let the catalog tell of each move | It would have to know who holds which file, and remember what it has told |
| Let the coordinator go round all files | It mends the record, but not the readers that are open, and puts 1.3 million lookups on one process |
| Let each server look up all its files whenever anything has moved | During a repair something always has, so that would be some 40,000 lookups a second |
| **Let each server go round its files at a fixed, slow pace** | Chosen |

Every 30 s a server looks up its next 256 files, in one batch (`LocatorRefresher`). Its readers take the answers in, and it reports those that differ, which the coordinator records. By arithmetic, at Tidewell a round takes about four minutes, and
the catalog answers some 5,000 names a second in 20 to 40 calls. A locator is useless only if all of its copies have moved or died within one round. `refloat_file_lookups_total` counts lookups of every kind.

We also changed when a slow read looks its file up. It did so whenever it had asked every copy and one was silent. Just after a rack's loss that is true of any read whose two good copies are busy. It now asks only when fewer than two of
the copies that it waits for can be expected to answer.

## What it shows

`RecordedLocatorsTest` runs the whole store on the file service in virtual time, cuts the heir off from the catalog, and kills the owner. The rows are back within a second, also when repair had replaced every copy. Without locators both
cases fail, and without the refresher the second does.

On an eight-core machine, the same commit took turns with and without the two changes. No run had a violation.

| | without | with |
|---|---|---|
| `drill rack-loss --shape small --log-mb 32 --data-mb 60 --observe 6s`, seeds 1 to 5: blackout from detection | 0.61, 0.60, 0.52, 0.51, 0.49 s | 0.51, 0.49, 0.48, 0.44, 0.48 s |
| bystanders' p99 | 195, 159, 138, 142, 130 ms | 185, 149, 160, 146, 130 ms |
| `drill coordinator-restart --seed 5`, one run each: 10 million entries replayed | 10.6 s | 12.2 s |
| a restart from a snapshot | 1.5 s | 1.7 s |

One more run without the changes, of seed 2, gave 0.62 s and 177 ms. Its twin was interrupted.

The blackout is shorter in all five pairs, by 0.07 s on average, though this shape has only 300 orphans where Tidewell has 16,000. It has not been measured at that size. **Bystanders did not gain**, so the lookups of slow reads were not why they
[have waited longer](storage-peer-health.md#is-it-any-slower) since the rule for slow nodes was unified. The hedge's margin is still to be ruled out.

The price is in the coordinator. A locator has about 80 bytes, so by arithmetic 1.3 million files add some 150 MB to its heap and 110 MB to a snapshot, and a restart is 15% slower. The drills' stand-in servers now report locators of that size, so that this is measured.
