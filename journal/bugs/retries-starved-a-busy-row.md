# Retries through a gateway starved a busy row's other writers

Id: BG1. Status: fixed, except for a caller that is much farther away than those who retry.

Found by: an independent test of the fix of N22 at `66d06c97`, on real processes.

## What a user saw

Twenty retries a second on one row took four other writers from 698 puts in 4 s to 15. Their timeouts made more retries, which outlasted the pause that began them.

## Cause

[The fix of N22](paused-gateway-sent-a-stale-write.md) has a retry turn away every write to its row whose caller has not answered a ping since. Those came again after a growing pause, with an answer up to 100 ms old, which the next retry had already passed.

## Fix

The refusal says `ask_caller`. The gateway then pings its caller at once, and sends the write again as soon as that is answered.

On real processes, with equal puts, the four writers now make 1,198 puts in 4 s beside 20 retries a second and 833 beside 50, against about 1,190 beside unmarked calls. None fails. At 320 puts a second to one row, no attempt times out from 5 s after a pause of the gateway. Each was run once.

## What failed

We first had a retry turn away only changes that put the same values. Writers of equal puts or deletes still starved. It was also unsafe: a gateway joins a batch's entries of one row into one change, and halves one that is at fault. A retry brings only some of the entries, so its change can differ from the first attempt's, which then went unfenced. The fence is by row again.

## What is left

A caller can still starve while nearer callers retry its row more often than once in its round trip. It ends with their retries, and nothing is lost. A cure would have the server hold back new retries while a refused caller is asked. That has not been tried.

An independent test of the clients at `c383f078` showed the same for a near caller whose write is large (CN28). Beside 100 retries a second, a put of 8 MB took 16 s or passed its deadline of 20 s, against about 1 s beside unmarked puts.
By the code, any retry during its upload to the server turns it away. `HeldUpWriteTest.norANearOneWhoseWriteIsLongOnItsWay` is that expected failure, with a slow link in place of the size.

## Tests

`HeldUpWriteTest.othersRetriesDoNotStarveAWriterOfTheirRow` failed without the fix, and `norOneThatIsFarAway` is the expected failure. `RetriedRowsTest.aRetryKeepsOutAChangeOfWhichItRepeatsAPart` failed with the fence by values.

## Cost

A refused write costs a ping and a copy for each round trip until it gets in. A retry keeps it out for about 10 ms.
