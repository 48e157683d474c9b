# Low priority changed nothing beside one other caller

Status: fixed.

**How it showed.** Two callers each kept 32 filtered scans going on real servers, whose queues held up to 26. With `--priority low` on one, their shares went from 50:50 to 48:52. The manual promises an eighth.

**Cause.** Priority weighs a flow's rank, and rank decides who gets a freed slot. But a flow takes no more slots than it leaves free, so with two flows only the one that freed a slot could have it. The only test of priority was of shedding.

**Fix.** A flow of low priority lends each slot that it could have to a normal one that is ahead of it. The slot still counts as the lender's, so as many are free for a newcomer as before. Giving it fewer slots would have left those idle, and the other caller no better off.

**Test.** `FairQueueTest.aCallerOfLowPriorityGetsAnEighthOfWhatOneOtherDoes`. Before, the other caller got 0.5 and 2.0 times as much, by who came first. On the real servers the two callers then finished about 21 and 135 scans a second.
