# The replay of ten million entries can take over 30 s

Id: K19. Status: open.

## What a user sees

A coordinator that must replay ten million entries with no snapshot took 47.7 and 31.9 s on HDFS, and once 32.1 s on a busy file service, where the brief allows 30 s.
That needs every snapshot to be missing or damaged, since a restart from one takes a few seconds. Nothing is lost; give coordinators processors of their own.

## What is known

The figures are from [earlier runs](../docs/benchmarks.md#on-hdfs), and we have not repeated them. With two million entries both kinds of storage were bound by the processor,
and [a profile](coordinator-restart.md#replay-is-bound-by-cache-misses) on the file service put 2% of the time in fetching the log. No fix has been tried.

## Test

`drill coordinator-restart --storage hdfs --seed 684613703`. There is none in CI: it takes many minutes, and passes on an idle machine.
