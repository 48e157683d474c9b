# Relays kept a busy server busy

Status: fixed.

Found by: running `drill steady --clients 300` on too few cores.

## How it showed

Two servers on four busy cores were offered 6,666 writes a second. After some seconds they acknowledged between 1 and 900, and requests took over 25 s. No answer was wrong. The coordinators and the catalog, which have no part in a write, took most of a core.

## The cause

We first blamed other work on the machine, and cold compilers. Those only began it.

A server that is behind looks silent, so each client asks a few other nodes whether they reach it. A standby coordinator has no path to a server, and made a new channel, connection and handshake for every question. That was most of its profile. The server accepted and tore down all those connections on the loops that were already behind. [A budget for each client's searches](clients-searched-themselves-to-a-standstill.md) had not been enough, since 300 clients may still ask some hundreds of times a second.

## The fix

Questions about one target share a ping (`SharedPings`). Each is still answered by a ping that began after it was asked, since a verdict of death rests on these answers. A target that has answered rests for 50 ms, and one that has refused does not.

The same commit let a server with two processors keep [its beat](../decisions/the-beat.md), so the two were not measured apart. With both, the same drill acknowledged 6,435 writes a second with a p99 of 0.3 s, in one run. `SharedPingsTest` counts the pings.
