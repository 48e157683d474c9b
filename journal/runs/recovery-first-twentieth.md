# The first run at `twentieth` broke the 60 s promise

`./refloat drill rack-loss --shape twentieth --seed 270954102`: 2 of 30 servers lost with 4.5 GB and 40 million edits
unflushed. The small shapes had passed. The machine was shared with other work (load average 150 to 350), so the
times here overstate what 32 cores do; [earlier-benchmarks.md](earlier-benchmarks.md) has quiet ones. A slow machine is
within the promise, though, and what it showed was real.

## What happened

We stopped the run 95 s after the fault, with shards still opening.

1. **Every split task was started three times.** A task counted as stalled after 3 s, or twice the slowest that had
   ended. None had ended, because all were slow for the same reason. The extra attempts made them slower, then a fixed
   timeout of 30 s threw 76 attempts away. The disk took 28 GB where 13 GB was needed.
2. **Opening the shards swamped the catalog.** Each of 800 shards has a piece in each of its log's split outputs, and
   looked every one of those files up. The catalog lost its leader, opens failed, and were tried again.

## What we changed

- Until half of a log's tasks have ended, a task is also allowed a second for each 2 MB. After that its fellows are the
  measure, so a lone straggler is still overtaken in seconds. An attempt is given up only at ten times that patience.
  We thought of never speculating, and did not build it: one splitter that hangs but heartbeats would then hold a
  whole server's shards until a timeout.
- A server looks each split output up once (`PieceFiles`).

The same seed then ended with no violation, 51 s from detection, on the same busy machine.

## A wrong guess, and a drill that flattered

We blamed tiny group commits for eating the CPU, and nearly added pacing to the log. Then we noticed that the second
run had acknowledged 250,000 live writes in 80 s, where the shape asks for 100,000 a second. There had been hardly any
group commits. Each node was started in a session of its own, this kernel shares the CPU out by session, and the load
generator had one share among more than a hundred. Latency counts from when a request was due, so the starvation did
show, as a p99 of 78 s; but nothing said that the load had not been applied.

Now a throwaway cluster's nodes stay in the drill's session, and the drill reports `live_writes_per_s`. No limit,
timing, workload or seed of the drill was changed.

## On a quiet machine it was no better, and the load is still not reached

We expected a quiet machine to take about 10 s. At `2e1dfc9` the same seed took 51.1 s, with all 32 cores busy *before*
the fault and only 16,000 of the 100,000 writes a second acknowledged. So the shared machine had not been the whole story.

Sixty JVMs first meet traffic ten seconds before the fault, and in an earlier sample each had spent 12 to 16 s in its
optimising compiler. Two changes went in together, so we cannot say what each gave:

- A local cluster with more nodes than cores runs without that compiler.
- The client no longer starts a further call every 10 ms to a server that is slow; the wait grows with the calls in flight.

At `1c417b9` the seed took 30.5 s from detection (one run, nothing else running): the split went from 43 s to 17 s, and
opening from 8 s to 13 s. That is slack against the promise, and no more. **The live load was still 13,000 writes a
second, and the generator never caught up**, so the bystander figures at this shape measure its lateness. We do not know
whether the limit is the servers' cost for each small call or the one lock in the client's `Router`, held by a thread
that has lost its core. That is the first thing to profile before any work on the blackout.
