# Range deletes in a row left a shard that took no writes, or never opened

Ids: SN1, SN2. Status: fixed.

Found by: an independent test of snapshots and loads at `67bf8071`.

## How it showed

146 range deletes left a tiny shard with 9,680 references to files, and it refused writes for minutes. With keys of 4,000 bytes, 119 left one that no server could open.

## Cause

Each delete cuts every reference in two, and its flush adds a file. Each close cancels the compaction that would merge them, so n deletes left n²/2 references. The command to open carried them all, with both keys, and a server refused a message of that size.

## Fix

- A range delete waits, while the shard serves, until the shards at its ends have at most 96 references. [A wide merge](many-loaded-files-stopped-writes.md) makes that wait short.
- A command that would take over 16 MB leaves the files out, and the server asks for them in pages. That opens what earlier builds left, and what a load with long keys makes. It needs no cluster version, since an older server refuses the command and is then sent the whole one.
- A compaction takes at most 1,024 inputs, so that its report fits too. A call that keeps failing is logged with its reason.

| also weighed | why not |
|---|---|
| Never cut a file that has no cells | One put between each two deletes brings the square back |
| One reference for each file, with a list of holes | It changes the stored form of shards, snapshots and backups, and still would not open a load of many long keys |
| Send each key once, in one command | The same load has no key twice |

On real processes, 200 deletes now leave 11 references. A shard that `67bf8071` had left closed with 6,566 opened with all its rows, before the upgrade was finalized, and had one file half a minute later.

Cost: one more call in the protocol. A range delete can wait for a compaction, and so for room on the disks.

Tests: `RangeDeleteTest.rangeDeletesInARowDoNotMultiplyReferences` and the first of `ManyReferencesTest`, seen to fail without the fix. The former at first passed without it, since a simulated compaction takes no time.
