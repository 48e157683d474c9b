# A server whose link loses only large packets keeps its shards

Id: C73. Status: open.

Found by: a tester of the core, with real processes and a link that lost packets of over 1,500 bytes.

## What a user sees

If one machine's link loses large packets and passes small ones, as with a wrong MTU on a switch port, writes of 4 KB to its shards end as unknown for as long as that lasts (86 s, until the tester mended it). Small writes go on, and `status` shows the server as live.
Nothing is lost. Mend the link, or stop that machine's servers.

## The cause

Heartbeats, the coordinator's calls and an idle log's appends are all small. The large requests never reach the server, so it shows no symptom, and the client's new connections stall as the old one did.

## Why it is open

No fix was tried. A cure is a probe with a payload of some kilobytes in the coordinator's call to each server. But to a *coordinator* behind such a link every server would then look broken.
That needs a symptom of its own, with a quorum, and trials on real links.

## The test

`LargePacketsTest.aLargeWriteIsAnsweredWithinAMinute`, expected to fail. It loses only a client's large calls, so a cure must first make it lose those of nodes too. `smallWritesGoOn` is its control.
