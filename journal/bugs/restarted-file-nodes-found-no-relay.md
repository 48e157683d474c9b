# File nodes that restarted while cut off from the catalog found no relay

Id: X13. Status: fixed.

Found by: a tester, with real processes, who attacked [the fix for X11](file-nodes-found-no-relay-to-the-catalog.md).

## How it showed

All file nodes were cut off from the catalog, and reached it through servers. Then they were restarted. They stayed dead to the catalog, and no shard took writes until the cut was healed. Nothing was lost.

## The cause

A file node learns of a server that can relay only when that server calls it, and a restart makes it forget. Servers did not call a node that the catalog had given up. So each waited for the other.

## The fix

Every second or so, each server pings one of the file nodes that are said to be dead, chosen at random (`ConnectionWarmer`). With over 30 file nodes it does so more seldom: every 20 s with 500. The ping carries its offer to relay.

## The test

`SilentNodesTest.aClientThatCanRelayCallsANodeThatIsSaidToBeDead` was seen to fail without the fix. The tester's steps were run again, without TLS, during one cut.
After all five file nodes were killed and restarted, writes stopped for 15 s. When they were restarted one by one, all came back, and writes never stopped for over 1 s.

## What it cost

Those pings, for as long as a dead node is listed. One that goes unanswered also has the server ask a few peers whether they reach the node. We did not measure that at full size. No format or message changed.

Servers call the address that the catalog last heard. So a node that restarts at another address during such a cut needed [another fix](moved-file-node-finds-no-relay.md).
