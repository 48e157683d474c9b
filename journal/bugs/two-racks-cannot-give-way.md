# A cluster of one or two racks cannot move to as many new ones

Id: RD45. Status: open.

Found by: an independent test of storage at `67bf8071`, as a lead from reading. A test then showed it.

**How it shows.** Two new racks join two old ones, and `file-node retire` refuses the old ones: "the data needs 3 in 3". Nothing is lost. It works if the new nodes are given the old racks' names.

**Cause.** A retirement may not lower the number of racks below three, or at all if there are fewer. The catalog cannot tell a move from a cluster of four racks that is being cut down to two, which would [no longer outlast every loss of a rack](two-racks-acknowledge-from-one.md).

**Why it stays open.** No fix was tried. The operator would have to say that fewer racks are meant, and repair would have to narrow a file's spread by choice, which it never does. Every member applies that rule, so a change also needs a new cluster version.

**Tests.** `RetirementTest.twoRacksCanGiveWayToTwoNewOnes` is the expected failure, and `theyCanIfTheNewOnesTakeTheirNames` passes.
