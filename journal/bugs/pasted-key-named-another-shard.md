# A key that was pasted from a listing named another shard or row

Id: F41. Status: fixed.

Found by: a tester of the operator's tools, as a lead. The developer then showed it with real processes.

**How it showed.** `refloat shard list` printed a shard's start as `\x01`, and `refloat shard merge TABLE '\x01'` merged two other shards, with no error. `get`, `scan` and `delete` likewise missed a row or column that `scan` had just printed.

**The cause.** Commands print backslashes, control characters and binary bytes as escapes, and `import` and `--splits` read those back. Arguments were taken literally, so that key began with a backslash.

**The fix.** Every key and qualifier on the command line is read as it is printed (`Escapes.argument`): in `shard split`, `merge` and `move`, and in `get`, `put`, `increment`, `delete` and `scan`. Values are still stored as given.

**The tests.** `StoreCommandsTest.theKeyThatShardListPrintsNamesThatShard` and `theKeyAndColumnThatScanPrintsNameThatCell` failed without the fix.

**What it cost.** A script that names a key or qualifier with a backslash in it must now double that. A single one is refused, unless it begins `\t`, `\n`, `\r` or `\xNN`, which now name another key than before.
