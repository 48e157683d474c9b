# A good leader of the catalog is unseated while most members cannot call out

Id: F14. Status: open.

Found by: a tester, with real processes, who attacked [the fix for F12](bug-catalog-leader-that-nobody-can-call.md), which brought it.

## What a user sees

A firewall stops the calls that most members of the catalog make, and lets calls to them in. The catalog then holds an election every 4 to 7 s until the rule is lifted, though everybody else can call its leader.
The tester counted 7 in 30 s with three members of five cut off, and 22 in 160 s with two of three. No write waited over 1 s, also with a server and a file node killed meanwhile, and repair finished. Mend the firewall.

## The cause

A leader gives way to a majority that answers it and never calls it back (`CallBacks`). It cannot tell "I cannot be called" from "they cannot call". In the second case they can ask for no vote either, so nothing is gained.

## A cure

None was tried. A follower could say in its reply whether it can call any other member, or the leader could stay while heartbeats arrive from several machines. F12's fix stays, since that bug stopped all writes.

## The test

`CatalogGroupTest.aLeaderThatClientsCanCallStaysThoughItsFollowersCannotCallOut`, which is expected to fail. It ends at the first new term. Whoever cures the bug should shorten its watch of three minutes.
