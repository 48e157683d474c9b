# Quick verdicts on separate machines

## The questions

On one machine `twentieth` keeps most of 32 cores busy, gives its servers no optimising compiler, and has one disk and no network. That leaves three questions which only more machines can answer.

1. How much of the 1.5 s after detection remains when each server has two cores, production's flags and a disk of its own? The smallest cluster that gives each heir Tidewell's share has 30 servers in 15 racks.
2. How long are the silences of healthy racks on a real network with shared hosts, beside a limit of 0.2 s?
3. Once the design is final: does the blackout, a maximum over 560 heirs, hold at 600 servers?
