# Two drained machines of five decided the time

Id: C80. Status: fixed.

Found by: a tester, with real processes, who attacked the first fix for [C64](drained-machines-were-missed-in-the-vote.md).

## How it showed

Two machines of five were drained, and everything was stopped. Those two came back with clocks two hours ahead, before two of the three others. The cluster took their time.
Puts were stamped two hours ahead, and hid later ones that a client had stamped with the true time.

## The cause

That fix took drained machines out of the number of which a majority is needed, but they still voted. Two of five were thus a majority of three.

## The fix

Drains no longer lower that number. They only break a tie, as C64's page says, so a minority never decides.

`RunningTimeTest.norTwoOfFiveThatStartFirstWhileTwoAreDrained` failed without the fix.

## What it cost

After a move to fewer machines than before, the old ones are again missed for a day, as they were before C64 was found.
So they are if one of the new machines stays away at a start of everything: a tester then saw timestamps 22 s behind. That is a case of [the open bug C5](timestamps-without-right-clocks.md), and `RunningTimeTest.norAreTheyIfOneOfTheNewMachinesStaysAway` is expected to fail.
We keep this fix, since timestamps that are ahead do not heal, and those that are behind do.
