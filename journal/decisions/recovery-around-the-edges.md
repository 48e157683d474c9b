# The waits around a recovery: the lease, the backlog and bystanders

These were found by reading, and changed together. Tests show each mechanism; **no run has yet shown a gain from them**.

- **The lease** was 200 ms, so a heir waited 222 ms after the fence, of the 350 ms that `small` may take. It is now
  50 ms, and the wait 63 ms. The price: once appends take longer than that, every read waits for one. Counting from the
  start of the fence would be unsound, since the old owner can append until its last segment is revoked.
- **The backlog** was sent to a shard as soon as it was opening, and refused again and again. Now one request scouts,
  and the rest follow its answer or the map's news, whichever is first. Waiting for the map alone would need the
  coordinator. Holding requests in the server (not built) would hold the rest of their batch too.
- **A late refusal** could arrive after the news that the shard was open, and then sat out a back-off grown during the
  outage. It is now sent again at once, and news resets the back-off.
- **A reply waits for its whole batch**, so one cold increment held up bystanders. For 2 s after it opens, a shard has
  lanes apart from the others, and a batch's increments and conditions fetch their rows side by side. Our first version
  shared the reads' prefetcher and restarted the batch's time limit. That let a backlog of reads hold up writes, so
  writes have their own, and never wait for room in it.
- **News of an open shard** could wait 400 ms for a slower one in the same command. Now it is 100 ms.

## Figures

One run each on a quiet 32-core machine, with
`./refloat drill rack-loss --shape small --fault kill --log-mb 8 --observe 4s --seed 1`. Seconds, but for the last column.

| | detect | fence | split | open | client | from detection | bystander p99, ms |
|---|---|---|---|---|---|---|---|
| before, `3415344` | 0.048 | 0.084 | 0.363 | 0.343 | 0.023 | 0.815 | 195 |
| these changes, `007de85` | 0.047 | 0.074 | 0.316 | 0.355 | 0.047 | 0.793 | 233 |
| and design C, and the [JVM's settings](localcluster-jvm-settings.md) | 0.033 | 0.069 | 0.070 | 0.351 | 0.045 | 0.537 | 296 |

**Wrong guess:** that the lease was in the way. It is not yet, since opening takes 0.35 s with only 8 MB of log. We
suspect cold code, and have not profiled it. The blackout and the bystanders both miss their targets.

On the last of those trees, `twentieth` with `--log-mb 32 --warm-up 8s --observe 4s` took 1.60 s from detection, of which
0.76 s came after the last shard had opened. The probe took 0.98 s there with no fault at all, so the way from the
client to a loaded server was [the next thing to profile](client-bystanders-and-backlog.md).

On the same tree, `./refloat drill pauses --shape small --each 20 --warm-up 10s --seed 1`, in ms:

| | move | split | merge | idle |
|---|---|---|---|---|
| median | 63 | 51 | 60 | 8 |
| longest of 20 | 88 | 66 | 91 | 11 |

That is within 100 ms, but twenty are too few for a p99. Three earlier runs of 100 each, which we had allowed only 80 s,
were stopped with no result. [A hundred of each](coordinator-pauses.md) later missed the target.
