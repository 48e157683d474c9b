# A catalog that is starved of processors commits nothing for a minute

Id: K25. Status: open.

Found by: the developer, with `refloat bench catalog --starve 80`.

## What a user sees

If most of the catalog's members get about a hundredth of a core each, one change can take a minute, and so can the recovery that needs it. Nothing is lost. Give each member a core, and more in a cluster of hundreds of nodes.

## How it showed

[It was first seen](../decisions/catalog-elections.md) as a commit of 69 s. We ran it again, with five members and 80 busy loops on one core: the only commit took 56 s, with two elections. The case of 600 nodes was not run again.

## The cause

It is known only in part. Earlier runs took 27 s without any election, so about half of the time is plain lack of a processor. Elections add the rest. A member's wait for its leader or its votes grows with the delays that it sees,
but only to 3 s, and a longer delay teaches it nothing. So members that always take 6 s to answer never elect anybody.
`ElectionTimeoutTest.membersThatAllTakeSixSecondsToAnswerLearnToWaitForThat` shows that part in virtual time, and is expected to fail.

Two causes of needless elections [have been cured since](pause-unseated-the-catalogs-leader.md). The starved run was not repeated.

## Why it was not fixed

No fix was tried. A higher limit would let such members elect a leader. But they cannot tell a long delay from a fault that has healed, so failovers after a fault would become as slow as that limit, and calls between members, which get 5 s, would have to grow with it.
That would risk the 60 s after an ordinary failure, and would still leave the half of the time that is plain lack of a processor.
