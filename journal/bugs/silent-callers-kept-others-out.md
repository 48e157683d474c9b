# A silent caller kept others' requests out

Id: X2, X4. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** In the hunt's reproduction `HeldRequests`, a reader began 2,900 requests and finished none, and another client's write of 2 KB was refused for as long as it liked. One empty call that announced 2 GB did the same to large writes.
In `MonitorHolds`, a monitor so kept the servers from recording their flushes at the coordinator.

**Cause.** Unfinished requests shared an allowance, could hold it for ever, and when it ran out the newcomer was reset. An announced size was believed until its call ended.
And the list of clients' methods had left out the console's, so a monitor's calls used up the nodes' allowance.

**Fix.** `HeldBytes` now keeps a port's unfinished requests as it keeps its unsent replies. When there is no room the oldest is reset, and none is kept for much over 30 s.
An announcement counts in full only against its own connection. Against others it counts for a second, and for at most eight times the bytes that have followed it (`LargeRequestAdmission`).
Whether a method is a client's now comes from `AccessPolicy`, and such a method has the smallest limit on requests unless it is given another.

**Tests.** Two in `LargeRequestAdmissionTest`, and `StreamGuardTest`'s tests of unfinished requests and of limits, were seen to fail with those rules taken out again. `HeldBytesTest` shows the deadline.
Both forms of `HeldRequests`, and `MonitorHolds`, now hold. `drill hostile` has the attack `idle-announcements`.

**Cost.** When many connections begin large requests in the same instant, a few are now reset where they were refused, and their callers send them again. A message that takes over 30 s to arrive is reset.
A caller who really sends megabytes each second can still crowd out others' large requests. That is a flood, and ends when it stops sending.

## Attempts to break it

An independent reviewer added the test of the deadline, read the rest, and found nothing.

- A reset can neither lose nor double a write. The client takes every failure but "never connected" and "denied" for "perhaps applied", and sends the change again under the same id.
- The 30 s count for each message, so a long stream is safe. A node that wakes from a longer pause resets only messages whose callers have given up.
- They do not bind our client, whose every try at a read or write has 5 s whatever its size. That older limit means that a value of 10 MB needs a link of about 2 MB a second.
