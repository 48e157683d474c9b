# A standby coordinator ran out of memory under a flood of large creates

Id: C32. Status: open.

Found by: the developer, with `drill hostile --seed 26` on three cores of a busy machine.

## What a user sees

While clients flood the cluster with requests to create tables of thousands of shards with long keys, a standby coordinator with the least heap, 256 MB, can end with `OutOfMemoryError`.
The active one went on, and the standby followed the log again once it was restarted. Give coordinators a larger heap, and run them under a supervisor.

## What is known

It was seen once, in the one run, during the attack `many-shards`. The cause has not been found, and **no test shows it yet**.

That process had been active until half a minute before, when under `held-calls` its log gave no answer for 10 s. It then waited for the catalog. So it may have kept memory from its own term,
or have read a backlog of entries of megabytes at once. There is no heap dump to say which.
