# A deletion's late fence brought the log's name back

Id: SD6. Status: fixed.

Found by: the simulation of the file service at `b54a3736`, in one of 1,000 fresh seeds, 910628, which runs at cluster version 5.

**How it showed.** A log that had been deleted while it was written was listed again. It was a new log, empty and fenced. No entry came back.

**Cause.** A deletion fences a live log first, and a fence of a free name leaves an empty log there, under a fresh id that the request carries. The network delivered a second copy of that request after the deletion.
[Since version 7](../decisions/preparing-the-fence.md) the first copy spends the id. That does not help at versions 5 and 6, nor at any version if the first copy to arrive comes after the deletion, as when a deletion has timed out and been made again.

**Fix.** A deletion's fence carries the id of the log itself (`FenceCalls.markForDeletion`). The catalog never takes an id twice, so it refuses to make the empty log, and a deleter that is so refused knows that the log is gone. Only the client has changed.

A plain `fenceLog` is meant to take a free name, so its repeats still need version 7.

**Tests.** `LateFenceTest` has a test for the repeat and one for the deletion that timed out. Both failed before. With only this change on `b54a3736`, seed 910628 has the same faults at the same times, and passes.

**Cost.** A deletion's fence no longer logs how long it took.
