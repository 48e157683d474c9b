# A good leader of the catalog is unseated while most members cannot call out

Id: F14. Status: open.

Found by: a tester, with real processes, who attacked [the fix for F12](catalog-leader-that-nobody-can-call.md), which brought it.

## What a user sees

A firewall stops the calls that most members of the catalog make, and lets calls to them in. The catalog then holds an election every 4 to 7 s until the rule is lifted, though everybody else can call its leader.
The tester counted 7 in 30 s with three members of five cut off, and 22 in 160 s with two of three. No write waited over 1 s, also with a server and a file node killed meanwhile, and repair finished. Mend the firewall.

## The cause

A leader gives way to a majority that answers it and never calls it back (`LeaderReachability`). It cannot tell "I cannot be called" from "they cannot call". In the second case they can ask for no vote either, so nothing is gained.

## Why it was not fixed

None was tried, since each cure that we found gives a leader a new reason to stay, and a leader that stays wrongly stops all writes, as in F12. This bug stops none.

- The leader could stay while heartbeats arrive from several machines. But a firewall that lets in only its own rack would then keep it, while it gave up every other file node.
- A follower could say in its reply whether it reaches enough members to be elected. That looks sound, but needs calls between all members and a new field. It also takes a dropped call 5 s to fail, and the leader decides after 3 s.
  Such a change to elections needs more testing under faults than we could give it.

## The test

`CatalogGroupTest.aLeaderThatClientsCanCallStaysThoughItsFollowersCannotCallOut`, which is expected to fail. It ends at the first new term. Whoever cures the bug should shorten its watch of three minutes.
