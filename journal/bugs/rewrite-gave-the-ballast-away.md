# One failed rewrite gave three quarters of the ballast to another program

Id: TS3. Status: fixed.

Found by: real processes on three tmpfs disks of 500 MB, which another program filled to the last byte and went on filling.

**How it shows.** A range delete left a shard with 46 MB to rewrite. Within 20 s every node's ballast had fallen from 32 MB to 8 MB, and nothing was free.
Nothing stopped in that run: two lost servers, a restart of every node and a drop all went through. But 8 MB is the mark below which nodes refuse small files and large appends to logs, so the slack was gone.

**Cause.** A [file that makes room](../decisions/making-room.md) was admitted by the rule for small files, which counts the ballast as room. The argument that such a file cannot use the reserve up for good assumes that what it gives back stays free.
The ballast exists for the case in which it does not.

**Fix.** A file of over 1 MB stops while 8 MB are free beside the ballast.

**What it costs.** Where another program has taken the last byte, a drop's flush or a rewrite of up to 24 MB used to fit, and no longer does. That is as in release 0.1. To let only flushes in would have taken a second flag in each append, for a window of 24 MB.

**Test.** `FullDisksTest.butNoneOfTheBallast`. Without the fix, 8.2 MB of ballast were left.
