# With servers on two machines, a slow link to one stops tables with a limit on age on the other

Id: C83. Status: fixed.

Found by: a tester, with real processes and a link that delays every packet.

## What a user saw

Servers are on only two machines. The link of one takes a second or so there and back, and loses nothing. Its server is evicted or restarted, and joins again.
From then on, tables with a limit on age are offline on the *healthy* server too, with errors that say that the cluster's time could not be confirmed. In three runs at 700 ms each way that lasted over 80 s, until the link was mended. A second later all served.
Other tables serve, and nothing was seen to be lost or wrong. With a server on a third machine it did not happen. Mend the link; to stop the slow server should help too, but was not tried.

## Cause

By reading, and from the logs: the slow server is the healthy one's only witness, and its answers come too late to count. The coordinator does not vouch for the time either, since it wants a report from that machine that is under 750 ms old.
We do not know why the file nodes' clocks did not stand in for the witness.

## Why it stayed at first

To serve, the healthy machine would have to trust its own clock while another that might know better is alive. How fresh a witness must be is part of [the rules](../decisions/cluster-time.md) that keep answers right after a suspension, and this bug gives no wrong answer. No fix was tried.
[C72](slow-link-keeps-shards-on-its-machine.md) has other effects of such a link.

## The fix

With [anchored clocks](../decisions/anchored-clocks.md) an answer need only follow the question, and may take 2 s. The clocks of file nodes count too, so on the file service the witness is not needed. This was not tried again with real processes.

**Test.** `SlowLinkTest.aHealthyServerServesThoughItsOnlyWitnessHasJoinedOverASlowLink`, whose storage shows no clock.
