# Two machines swapped addresses, and their callers never found them again

Id: O12. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

A cluster was deployed by host names. Two machines rebooted, and each got the other's IP address. The names were right at once.
A running client never reached their servers again, and the coordinator recovered one healthy server over and over. Nothing was lost.

## The cause

The JVM keeps the answer for a name for 30 s, and a caller tries to connect every 50 ms. So it reached the old address as soon as the other machine's server listened there.
That server refused every request, but a name is looked up again only when a connection fails, and this one never did.

## The fix

`NameWatch` looks up the name of each connection again, and ends the connection if the name no longer means its address. The next call makes a new one.
It looks every 2 s at first, and then after an eighth of the connection's age, so a settled cluster hardly asks its name service. A look-up that fails changes nothing.
It is in the one place that makes connections, so it covers every role and the client. A relay's tunnels [were missed at first](tunnel-outlived-its-name.md).

We did not choose to name the callee in each call. A node cannot know all the names that it is called by, and the caller would still have to wait for its cache.

## The test

`NameWatchTest`. In the first case, rerun with real processes, the coordinator and the client both found the servers again within half a minute of their start.

## What it cost

One thread in a process that calls others by name. After a swap, requests still wait for the JVM's 30 s, and for whatever the name service itself has cached.
