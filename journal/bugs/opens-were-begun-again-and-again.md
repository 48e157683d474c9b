# Opens that were getting on were begun again and again

Status: the repeated taking is fixed. The seed that showed it still breaks the 60 s on starved processors.

Found by: [the independent check at version 6](../runs/promise-check-version-6.md), on starved processors (`racks`, seed 964278577). Shards stayed offline for 113 s. Nothing was lost.

## The cause

[The rule for late servers](first-server-back-kept-every-shard.md) took opens from a server with too many shards once they were 5 s old, if any server was idle. It had three faults.

- It assumed that all but the first four opens wait in a queue. Quiet shards now open side by side, so on slow storage all were under way.
- It kept no count. The rule for stragglers doubled a shard's time with each try, but this one gave 5 s every time. While servers keep restarting, one is always idle.
- Placement weighs replay, and the rule counts shards. So a shard could go to another server with too many, and be taken again.

## The fix

- An open counts as queued only when it has taken 5 s longer than the quickest that its server has *finished*. A server that finishes none is left to the rule for stragglers.
- Both rules keep one account of the time thrown away on a shard. Each server first gets all of that, and only then does its own time count. So each try lasts at least twice as long as the one before, whichever rule ends it.
- A shard that is shared out goes only to a server with less than its share.

## In virtual time

Five real servers hold 150 shards. Four times in about 30 s, up to three of them are killed and restarted. Each column has 30 seeds, and gives the mean and the worst of their longest outages, in seconds.

| a call to storage takes | 1 to 3 s | 2 to 6 s | 3 to 9 s | most times that one shard was taken |
|---|---|---|---|---|
| before | 14.5, 32 | 34, 50 | 47, 74 | 5 |
| **now** | 11.4, 21 | 32, 45 | 45, 67 | 2 |
| with neither rule | 10.4, 18 | 29, 52 | 36, 60 | |

So we reproduced the repeated taking, but not 113 s: virtual time has no starved processors. Having neither rule is best here, but leaves shards with a creeping heir for ever.
What is left is mostly the rule for stragglers. It assumes that an idle server would be quick, which is wrong when storage is slow for all. At 3 to 9 s a call, five seeds still pass 60 s, with the kills counted in.

The account is not durable, so a new coordinator begins again at 5 s.

## The seed again

We ran it once more, on three cores of a busy machine, and **it still failed**. It lost nothing, but the longest outage was 80 s. While all coordinators were down, only 12 of 80 probing reads were answered.

The longest recovery began after 25 s with no active coordinator, and took 41 s. In it 93 opens were shared out once, and 5 later. In the whole run no other open was taken.
The cluster had needed 53 s to begin its load, and rehearsals ran beside the faults for up to 216 s. We put the failure down to [starved processors](chaos-on-two-cores-has-no-slack.md), but have not shown that.

## Other seeds, at version 13

At 3 to 9 s a call, 2 of 170 seeds passed 60 s.

- **Seed 27, with 61.1 s.** Opens that ran side by side differed by more than 5 s, so 47 were taken from heirs that were getting on. One that has waited for another takes twice as long, so an open now gets at least twice the quickest's time. That changes nothing where opens take under 5 s.
  Over seeds 1 to 40 the longest outage fell from a mean of about 40 s to 37 s: 17 seeds gained, by up to 14 s, and four lost, by up to 6 s. Seed 27 takes 48 s.
- **Seed 40, with 60.03 s, is not cured.** Four servers in a row were killed under four shards, which were then quarantined. They waited for a host to finish its other opens, and then took 16 s themselves. That is a harmless shard mistaken for a deadly one, as in [K27](deadly-shard-uses-up-servers.md).
  It has no expected failure of its own. Any change of schedule would cure the seed, and even at 4 to 12 s a call none of 16 seeds passed 55 s.

## Tests

`SlowHeirsTest` runs two of those seeds. `LateServersTest.opensThatAllGetOnSideBySideAreNotBegunAgain` is the plain case. That one and the first of the seeds failed without the fix.
