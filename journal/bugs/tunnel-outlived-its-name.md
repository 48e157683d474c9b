# A relay went on carrying a client to the wrong server

Id: O15. Status: fixed.

Found by: a tester who attacked the fix for [O12](connection-outlived-its-name.md), with real processes.

## How it showed

A client had no route to two servers, and reached them through relays. The two rebooted with each other's address. The client's requests failed with "the shard is not served here" for as long as it was watched, while the cluster was healthy.

## The cause

A relay looked the target's name up once, perhaps in a stale cache, and kept that socket. The wrong server answered pings, so the tunnel never seemed dead. The caller's own connection goes to a number on loopback, so `NameWatch` did not watch it.

## The fix

The relay has `NameWatch` watch the socket of each tunnel, and ends the tunnel once the name means another address. The caller then looks for a way afresh. Nodes and clients make no other kind of connection to each other.

## The test

`NameWatchTest.aRelayEndsATunnelOnceItsTargetsNameMeansAnotherAddress`. In the first case, rerun once with real processes and a name service that lagged by 45 s, the client was served again after 68 s.

## What it cost

A few look-ups for each tunnel to a name. Requests still wait until the relay's own name service is right.
