# Separate machines at version 8

## The questions

[The last runs on separate machines](separate-machines-with-quick-verdicts.md) left these open, and one machine cannot answer them.

1. On a real network and with production's compilers, what do two settings gain by themselves: one reader for each short tail, and a low priority for compilers? That needs the cluster of thirty.
2. What does the loss of a real zone cost, with 2 ms between zones and both leaders in it? Twelve of the same machines will do.
3. How long are the silences of healthy racks over half an hour?
4. Does the blackout, a maximum over 560 heirs, hold at 600 servers, with data at rest, and with both leaders? The cluster of thirty tries the same scripts first.
