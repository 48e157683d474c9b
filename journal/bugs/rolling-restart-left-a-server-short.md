# A rolling restart left a server short of its share

Id: RR1. Status: open.

Found by: CI at `4f2dd15f`.

`RollingRestartTest` failed with the seed 2026829864, having waited 120 s for every server to have its share. Its writes were not checked, and its logs were not kept. It had passed at `3c768446`.
The cause is not known. The test is unchanged, so it can fail again. The next step is to repeat `drill rolling-restart` with `--scratch`, and read what the balancer decided.
