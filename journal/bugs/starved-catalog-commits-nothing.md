# A catalog that is starved of processors commits nothing for a minute

Id: K25. Status: the limit on elections is fixed.

Found by: the developer, with `refloat bench catalog --starve 80`.

## What a user sees

If most of the catalog's members get about a hundredth of a core each, one change can take a minute, and so can the recovery that needs it. Nothing is lost. Give each member a core, and more in a cluster of hundreds of nodes.

## How it showed

[It was first seen](../decisions/catalog-elections.md) as a commit of 69 s. We ran it again, with five members and 80 busy loops on one core: the only commit took 56 s, with two elections. The case of 600 nodes was not run again.

## The cause

It is known only in part. Earlier runs took 27 s without any election, so about half of the time is plain lack of a processor. Elections add the rest. A member's wait for its leader or its votes grows with the delays that it sees,
but only to 3 s, and a longer delay teaches it nothing. So members that always take 6 s to answer never elect anybody.
`ElectionTimeoutTest.membersThatAllTakeSixSecondsToAnswerLearnToWaitForThat` shows that part in virtual time, and failed before the fix.

Two causes of needless elections [have been cured since](pause-unseated-the-catalogs-leader.md). The starved run was not repeated.

## The fix

A higher limit alone was rejected, since a fault that has healed looks like a long delay, and would slow the next failover. But a fault is followed by quick answers.
So a delay of over 3 s now raises the wait, up to 12 s, if it directly follows another. Calls between members grow with it, and a member that answers a rejoining one gets as long for its syncs.

## What it cost, and what is left

After two such stalls in a row, a failover is slower for some tens of seconds. Members with a hundredth of a core are still slow for plain lack of a processor.
