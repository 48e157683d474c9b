# A machine that wakes from a suspension gives timestamps that are behind

Id: C44. Status: open.

Found by: the developer, by reading. It is what is left of [C29](bug-paused-servers-age-what-a-suspended-one-stamped.md).

## What a user sees

The machine with the active coordinator and a server is suspended, so that its clocks stand still. It wakes while every other server is paused or dead. Its timestamps are then behind by the length of the suspension.
That lasts until a few seconds after a paused server is back, or until most wall clocks have been ahead for a minute. Nothing expires early, but such a put can stay hidden behind an older one that a client stamped.

In a table with no limit on age, any server that was suspended does the same until it next hears a coordinator or a witness, which usually takes under a second.

## Why it stays

Take two runs. In one, this machine was suspended for 45 s, and the others stopped meanwhile. In the other, the others have just stopped, and the wall clocks have jumped ahead by 45 s for a moment. The machine sees the same in both.
To follow the wall clocks at once would be right in the first. In the second it would put timestamps ahead, which is promised not to happen and [does not heal](bug-timestamps-without-right-clocks.md). To refuse for the minute that tells them apart would break the promise of 60 s.

The second case could be cured by a round of witnesses for every write, as tables with a limit on age have. That has not been built: no table could then be written while [nobody confirms the time](bug-last-server-refuses-tables-with-an-age.md).

**Test.** `RunningTimeTest.aMachineThatWakesFromASuspensionWhileAllOtherServersSleepGivesTrueTimestamps` is expected to fail.
