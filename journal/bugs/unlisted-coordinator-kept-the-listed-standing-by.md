# A coordinator that nobody could find kept the listed ones standing by

Id: O14. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

The only coordinator's machine died. The manual said "Start any coordinator", so one was started on a spare machine, and it took over. The listed one returned, and stood by.
New clients were refused, a restarted server could not join, and the running client's writes failed, until the spare was stopped. Nothing was lost.

## The cause

Servers and clients ask only the coordinators in their own lists. A coordinator gives way when it is cut off from the servers, but this one could still call them.

## The fix

A standby holds a caller's question for 2 s, and then names the generation that is active. A caller that has still not found that generation says so in its next question.
The standby then takes over, if the active coordinator has been saying for a silence timeout that no server has ever reported to it. The callers find the standby, since they were asking it.

The manual now says to start a *listed* coordinator, and how to add or move one.

We did not choose to let a standby pass on the active one's address. A standby that was [given the wrong storage](coordinator-on-the-wrong-storage.md) would send new clients to another cluster.

## The test

`UnlistedCoordinatorTest`. In the first case, rerun once with real processes, the listed coordinator took over and no write failed.

## What it cost

One more field in `LocateRequest`. The spare is of no use until a listed coordinator returns, and it clears the alert meanwhile if it is scraped.
Lists must still agree: a coordinator that even one server has in its list does not give way to those who lack it.
