# Three seeds of the store failed at the close

Ids: SD8, SD9. Status: SD8 is fixed. SD9 was a gap in the judge.

Found by: the developers, in [1,000 fresh seeds](../runs/last-closing-runs.md) at `05d086c6`. Neither has been shown on real processes.

## SD8: timestamps over 20 s ahead

The seeds 920040 and 920366 of the run with stopped clocks have the same faults. One coordinator's machine is suspended for about 23 s, while the store's processes on the others are paused. They resume at the same instant.
The other coordinator then steps the time by that long, to most wall clocks, and a timestamp on its machine is ahead by as much.

**Cause.** `ServerClock` keeps the latest running time that another machine has confirmed, and that mark only rose. The paused servers had their gap confirmed, were then set back to the suspended coordinator's time, and kept the mark. Stamps go by the later of the mark and the running time, so the step counted the gap a second time.
Our first guess had been that the step was wrong for a machine whose clock had run on. The step was right.

**Fix.** A mark that leads the running time by more than the skew counts for no more than that time, as one from before a cold start already did. Expiry then goes back with the running time, and horizons keep hidden what was hidden.

Tests: `ServerClockTest.aTimeThatWasConfirmedAndThenTakenBackDoesNotCountTwice` stages the three steps with no seed, and failed without the fix. So did the two seeds, which are now among those of `StoppedClocksRunTest`.

## SD9: a shard was not where it had been moved

In the seed 920289 a move to one server completed, and 0.2 s later the shard was on another. The judge found no order of operations that explains this.
Just after the move, quarantine took that server as a host and emptied it. That is done with no operation, since a recovery must not wait for a lock, so the judge had no record of it.

| option | why not |
|---|---|
| Quarantine spares a server that has just been given a shard | An offline shard would wait for the sake of a placement. With few servers, all may have been given one |
| The judge polls for quarantined shards | An innocent one is cleared within milliseconds |
| List each such close as an operation | It would take no lock and have no undo, unlike every other |

So the move did what it promises, and [the manual](../../docs/operating/operations.md#what-the-cluster-does-by-itself) now says that it is no pin.
The judge already asked for a placement only if no server had died since its previous look. A shard enters quarantine in the very record of a death. So it is enough to ask also that the previous look found no shard in quarantine.

Tests: `QuarantineTest.aShardLeavesTheServerThatItWasJustMovedToIfThatIsEmptiedForATrial` stages the emptying, and checks what the judge relies on. The seed stays in `FileRunTest`, and failed before the judge was changed.
