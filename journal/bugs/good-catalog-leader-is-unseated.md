# A good leader of the catalog is unseated while most members cannot call out

Id: F14. Status: fixed.

Found by: a tester, with real processes, who attacked [the fix for F12](catalog-leader-that-nobody-can-call.md), which brought it.

## What a user sees

A firewall stops the calls that most members of the catalog make, and lets calls to them in. The catalog then holds an election every 4 to 7 s until the rule is lifted, though everybody else can call its leader.
The tester counted 7 in 30 s with three members of five cut off, and 22 in 160 s with two of three. No write waited over 1 s, also with a server and a file node killed meanwhile, and repair finished. Mend the firewall.

## The cause

A leader gives way to a majority that answers it and never calls it back (`LeaderReachability`). It cannot tell "I cannot be called" from "they cannot call". In the second case they can ask for no vote either, so nothing is gained.

## The fix

A follower whose calls to its leader get no answer calls the other members, and says in its replies if it reaches too few to be elected. It goes by the last success, so it need not wait for a dropped call to fail.
The leader gives way as before, unless all of those who cannot call it say so. One is enough, or a leader that nobody can call would stay beside a member that could replace it.

To stay while heartbeats arrive from several machines was rejected. A firewall that lets in only the leader's own rack would then keep it.

## The test

`CatalogGroupTest.aLeaderThatClientsCanCallStaysThoughItsFollowersCannotCallOut` failed within seconds before the fix, and now watches for three minutes.

## It came back on a busy machine

That test failed once under load. By reading, the cause was a race between two waits. A follower said that it reached nobody after eight of its own election timeouts. Its leader gave way after 2 s and four of its own.
With the shortest timeout that is 2 s against 3 s. But timeouts grow on a busy machine and after a slow election, and from 0.5 s on the leader was first. It then cost one needless election.

A follower now says so after a fixed 2 s, which is the least that any leader waits. `LeaderReachabilityTest` stages this on virtual time. Without the fix it failed at slowdowns of 3 and 5, and passed at 1.
The output of the failed run was not kept, so we cannot be sure that it had this cause.
