# One invalid name froze all of a client's maps

Id: UP1, UP2. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`.

**How it showed.** A get of the table `ns:other` waited for its whole timeout, and from then on that client heard of no move or recovery in any table. A gateway's callers share one client, so one of them could do it to all.

**Cause.** The coordinator checked the name inside `Network.withoutThrowing`, which reports any exception as a broken connection. That ended the whole session of watches. The client opened another at once, with the same name in it, for ever.

**Fix.** A watch's failure now refuses that watch alone. Only a coordinator that is deposed or overloaded ends the session. It used to be the other way round, with a list of failures that concern one table, so that any unforeseen one did the same harm. This cures released clients too.
A new client whose session is forgotten at its first call asks table by table for 30 s, which cures it beside an older coordinator.
We did not add a check of names to the gateway, since its client now says at once that there is no such table.

**Tests.** `ManyTablesTest.norDoesANameThatNoTableCanHave` and `aCoordinatorThatForgetsEachSessionAtOnceIsAskedTableByTable` were both seen to fail.

**Cost.** None that we know of.
