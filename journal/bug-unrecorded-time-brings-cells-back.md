# Cells that expired while the time could not be recorded come back at a cold start

Id: C12. Status: open.

## What a user sees

If no coordinator runs, servers cannot make names in storage either, and then every server is restarted, cells that expired in that time show again, for up to as long as it lasted. Nothing is lost.
To avoid it, bring back a coordinator or the catalog a few seconds before you restart the last server.

## The cause

A cold start [goes on from the last time that was recorded or marked](cluster-time.md), and waits 3 s for what was not. That covers a mark which lands within three quarters of a second. One that is slower, or fails, is not waited for: the server goes on hiding cells by a time that only it knows.

`RunningTimeTest.whatExpiredWhileTheTimeCouldNotBeMarkedStaysHiddenAfterAColdStart` refuses the marks for a minute.

## Cures that were weighed, and not built

| cure | its price |
|---|---|
| Let expiry stand still until the time is marked | Expiry is late although the cluster is running. |
| Refuse to read tables with a limit on age until then | They stop serving in an outage of the coordinators and the catalog, which they now ride out. Refusing only the reads that meet a cell which has just expired would cost less. |
| Mark the time in the server's own log, which must answer for it to serve at all | A cold start would have to read the end of every log before it gives out a time. It is the one left to try. |
