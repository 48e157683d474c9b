# Clients flood a coordinator that has no room for their watches

Ids: LM2. Status: open.

Found by: an independent test of limits at `4aec7cd4`.

## How it showed

240 clients each read once from each of 1,000 tables, with coordinators of 256 MB. From about the 140th on, first reads timed out after 70 s. After a server's death, some of the earlier clients found no heir for over 60 s, in two runs of four. Coordinators of 1 GB held.

## Cause

`WatchSessions.answer` has room for one watch for each 2 KB of heap. Past that it ends the asker's whole session. `MapWatches` then holds one call for each table for 30 s, which costs far more than the watches did. A client never stops watching a table that it has used.

## A cure, not yet tried

Have a full coordinator refuse only the new watches. Let a client drop those of tables that it has not used lately, and never fall back to more calls.

Test: `FullWatchSessionsTest` finds that a full coordinator has ended a session that it had room for, and is expected to fail. It does not show the flood that follows.
