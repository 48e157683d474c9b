# A standby that cannot read the lost log deposes the coordinator that has the state

Id: CO8. Status: open.

Found by: an independent test of the fixes after `67bf8071`, on real processes.

## What a user saw

The three file nodes of the coordinators' current segment stayed down, which is past the fault model. In 3 of 6 runs the standby fenced the active coordinator after a minute, just before that would have saved its state. None became active again. With no standby, both runs were rescued.

## Cause, and what a fix needs

`Standby.follow` counts each failed read towards a takeover, and gets there in about 60 s. `LogRescue` acts only once storage calls the log lost, which takes up to 70 s.

The state should be saved as soon as a needed segment has no live copy, and a standby should not fence a writer for a sealed segment that it cannot read. Neither has been tried, and there is no test yet.
