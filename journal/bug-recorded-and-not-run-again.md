# Weaknesses that were recorded earlier, and have not been run again

Id: K20 (the quiet table), K26. Status: open.

No fix has been tried for these yet, and **none has a test that shows it**: each first needs a reproduction that fails every time.

## What a user sees

| id | what happens | what to do | recorded in |
|---|---|---|---|
| K26 | Floods or starvation can get a healthy server evicted. Its shards are recovered as any others are | Nothing | [symptoms](coordinator-symptoms.md) |
| K20 | Under overload a quiet table's p99 is 2 to 3 times its usual, and has passed the limit of 3 | Nothing | [overload](bug-overload-outlasted-its-cause.md) |
