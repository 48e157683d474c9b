# Model checking the fence

## The problem

A first model, made with the design, checked only the choice of length for one segment. It left out the chain of
segments, spares, the sealer's copying and deletion, which is where hazards 1, 15 and 17 live. Races of three or four
parties are too rare for a drill to be trusted to find them.

## Options

One model of everything was not attempted: a single segment with two sealers already has 2.9 million states, and
three of them multiply. So there are two, in `files/fileservice/src/test/spin`, and the second assumes what the first shows.

| model | holds | states | time |
|---|---|---|---|
| `segment.pml` | three copies, restarts, one bad disk, late creates, two sealers who copy, deletion | 2,910,534 | 17 s |
| `chain.pml` | three segments, spares in any order, resending, the writer's own seals, trimming, two fencers | 1,352,437 | 8 s |

`spin -run segment.pml` repeats a row; `SpinModelTest` runs both, and each of sixteen planted mistakes, which must end
in a violated assertion. Both use two entries. They check safety only: that a fence finishes is for the drill to show.

## What they showed

- The sealer must get what it chose onto two nodes before recording it, even though all that was *acknowledged* is
  on three. The chosen length may include an entry that only one disk has, and then that disk goes bad.
- A copy made again by a late `Create` on a wiped node looks exactly like a witness with nothing in it.
- Trimming must stop at the fence. It loses no data, but two fencers would be told of different logs, and a splitter
  could find its range gone.

## A wrong guess

We first planted "the token survives a restart" as a token that a restart leaves alone, and Spin searched 5.8 million
states without finding fault. It was right: a token that stays revoked is as safe on disk as in memory. The danger is
a restart that gives the right to append *back*, which is what an old disk would do to a flag. The planted mistake is
now that, and is found.
