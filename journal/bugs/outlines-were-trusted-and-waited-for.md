# An heir trusted its outlines, and waited for them

Status: fixed, before any release had [outlines](../decisions/file-outlines.md).

Found by: reading. The design calls the outlines only a cache, so we asked in which ways an heir is worse off with them than without. There were two.

## One wrong bit hid rows (TP1)

Each block of a sorted file, its footer and each edit has a checksum of its own, beside storage's. A list of outlines holds a file's index and filter unpacked, and Zstandard adds no checksum unless it is asked to.
A filter does not compress, so it lies in the list as it is. A bit that went wrong before storage summed it, or after storage had checked it, made a row that is in the file seem absent, with no error.
A bad disk could not do that, since the file service and HDFS check what they read. Bad memory could.

The list now has Zstandard's checksum, which takes four bytes. An heir that finds it wrong reads the files.

Test: `SortedFileTest.anOutlineWithOneWrongBitHidesNoRow` turns each bit of a list in turn. Without the fix, bit 664 was the first that hid a row.

## A silent list kept its shard offline (TP2)

A quiet shard's list stays in an old checkpoint file, which nothing else may need. If that file was gone, the heir read the sorted files. But if its copies were only out of reach, the heir waited for as long as storage kept trying, though all of the shard's data was at hand.
By reading, that is 15 s on the file service. The coordinator takes a shard from a straggler after about 5 s, and the next heir would meet the same file.

| option | verdict |
|---|---|
| A fixed limit | Not built. Where every read takes seconds, as in `SlowHeirsTest`, it would add the limit and two round trips to each opening |
| Read the files too once the list is late, and take whichever comes first | Not built. It gains little over the next, and the opening would have two sources of outlines under way |
| **The rule for stragglers, with the manifest's read as the usual time** | Taken. The heir gives the list 3 s and three times what the manifest took, as it does a splitter |

On the file service that costs a virtual thread for each list. The read is still sent by the thread that asks for it.

Test: `FirstReadsTest.anHeirDoesWithoutOutlinesThatStorageIsSilentAbout`, which failed without the fix.
