# A forgotten vote could elect a leader that undid a change

Id: K37. Status: fixed.

Found by: the developer, by reading.

## How it showed

A catalog member that restarts may have an old disk, and so may have forgotten a vote. If some member is silent, the one that restarts [makes the others take a term](../decisions/catalog-old-disks.md) 1,000 above theirs,
so that they refuse whoever holds that vote. That was a guess at how far ahead a silent candidate can be, and one rejoin that is left half done already puts a member 1,000 ahead.

`OldDiskTest.aCandidateThatWasNotHeardCannotCountAVoteThatHasBeenForgotten` plays such a candidate against four real members. It gets one vote, and the voter's disk goes back in time. Three members then commit a file.
The candidate's slow second request wins it the election, and its first entry makes that log the furthest ahead. After a restart of all, the acknowledged file was gone.

## The cause

No number that is chosen without hearing the candidate can be known to be above its term.

## The fix

Each voter has a random number, its *nonce*, which it gives out with its answer to a trial vote. A candidate fixes the nonces that it knows before it asks for its first real vote, and must show each voter its own.
A voter changes its nonce when a rejoining member has it raise its term, and with each start of Ratis.

So a candidate that holds a forgotten vote fixed its nonces before that voter's restart, and all whom the voter then asked refuse it. Those left are not a majority. Terms play no part in that argument.

The test above failed without the fix. Spin searches `rejoin.pml`, a model of five members and two bad disks in turn, and finds no error; it finds one for each of five planted mistakes, the old rule among them.

## What it cost

Two new fields between the catalog's members. A candidate asks for real votes only those who have answered one of its trial votes, which is always a majority. An election that is under way during a rejoin must be held again.
A candidate of an older build shows no nonce and is let through, so the margin of 1,000 stays for the time of an upgrade.
