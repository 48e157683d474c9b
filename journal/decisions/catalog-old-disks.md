# A catalog member whose disk has gone back in time

Raft assumes that a member never forgets a vote or an entry. Our fault model allows one member to
return with an empty, old or corrupt disk, and an old disk looks exactly like a good one. With three
members: A and B commit a change, B is rolled back, and B and C elect a leader that never saw it.

So no member starts Ratis on trust. It first *rejoins* (`RejoinQuorum`, `Rejoin`).

## The rule

Of n members, a majority has q. A starting member m asks all the others, starting ones too, for the
state of their disk, their term, and where their log ends.

1. **All answer**, and at most a minority (m included) have an empty or visibly damaged disk. m takes
   the highest term, with its vote in that term marked as spent, and copies the log that is furthest
   ahead if its own is behind.
2. **Some are silent**, but n - q + 1 *others* with used disks answer: both of the other two, or three
   of the other four. m first makes those take a term 1,000 above the highest, durably, and only
   then reads where their logs end. It goes on as in 1. This costs one election.
3. Otherwise it waits, and logs whom it is waiting for.

## Why that is enough

*Committed entries.* A majority that included m has q - 1 others among n - 1, and (q - 1) + (n - q + 1)
is more than n - 1. So one of those heard has the entry, and if m's disk is the bad one, theirs is
good. The log that is furthest ahead then has it too, by the argument that makes Raft's elections
safe. By the same argument a member with a good disk gives up nothing by adopting a log that is ahead.

*Acknowledgements that are still being counted.* The design said only "take a term above theirs", and
that is not enough. Leader L has entry e, m acknowledges it, m is rolled back, and m hears X, Y and Z
but not L. None has e, and m rejoins without it. Then X takes e from L, and L counts L, m and X. The
entry is acknowledged on two disks, and m, Y and Z can elect a leader without it. Hence the *others*
must move to a new term before they report: after that L can complete no majority. If L is heard, its
log holds all that m ever acknowledged, and m copies it. That is why case 1 needs no election, so that
a returning rack disturbs nobody.

*Votes.* A term in which somebody was elected is known to one of those heard. In case 1 so is every
term in which anybody stands, and m never votes in the term that it takes. In case 2 a silent
candidate may hold m's forgotten vote for a term that nobody else knows of. Those heard therefore also
[refuse every candidate that stood before they were asked](../bugs/forgotten-vote-elected-a-leader.md), whatever its term.

*Changing members.* m goes by the members named in the log that is furthest ahead, asks any that are
new to it, and during a change applies the rule to both lists. A newer list than that would have been
committed on a majority of this one, and so would have been heard of.

*The first start* is the one case in which all answer, none is damaged, none has ever logged
anything, and all were given the same list. Four wiped members and a silent fifth therefore wait.
If every disk is wiped, nothing can tell that from a first start, and the catalog is empty. It begins
at a random era, though, which is also its id, so the file nodes refuse it (`storage-review.md`).

*All lose power.* Starting members answer from their disks, so nobody waits for a leader. A torn tail
is cut off. Damage in the middle of the open log file is cut off too, which makes it an old disk; a
lone member, having nobody to copy from, refuses to start instead.

## Options that were reasoned about, and not built

- *A marker file, to notice a wiped disk.* It is rolled back with everything else.
- *Returning under a new identity*, by a change of members. That needs a running majority, and after
  a power cut there is none.
- *Following without voting until caught up.* The same: after a power cut nobody could vote.

## What was checked

`OldDiskTest` runs real members. Two planted mistakes, each by hand and since removed:

| mistake | result |
|---|---|
| a member counts itself, so two others of four are enough | an acknowledged file is gone |
| the others do not take a new term (the design as first written) | a write that is on two disks of five is acknowledged |

## What remains

- With three members, one lost and one restarted means waiting. Starting the lost one anywhere with
  its old address and an empty disk ends the wait.
- `rejoin.pml` models the votes. The rest of the rule has only the argument above, and `OldDiskTest`.
- A member that is behind copies the whole log, and the snapshot too unless that log reaches back to its own.

## The rules in brief

Raft assumes that no disk goes back in time, and Refloat does not. So before every start, a member asks the others for their terms and logs. If all answer and most disks are whole, it takes the highest term, with its vote spent.
If some are silent, it needs enough of the others to overlap every earlier majority, which is both of two or three of four. It has them take a much higher term, so that a silent leader cannot count an acknowledgement that this member has forgotten. It then copies the best log, if that is ahead of its own.
This is [why a catalog has five members](catalog-five-members.md): three could not bear one that is lost and one that restarts.
A starting member also [supersedes any earlier process of its name](catalog-one-process-for-a-member.md), unless the others still reach that one at its address.

The election timeout is 250 to 450 ms, and grows up to twelvefold with the delays that members see, or to 12 s if long delays follow each other. If the leader's rack is suspected and it does not answer, its followers stand for election after 50 ms.
A leader gives way if its disk is stuck, or if most members cannot call it and one of them could be elected. Clients do not poll the catalog, which holds their questions until the answer changes.
