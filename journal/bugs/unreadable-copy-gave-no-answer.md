# A copy with a bad sector gave a sealer no answer

Ids: RD25, BD1, BD2, BD3. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead. A test then showed it.

**How it showed.** After a restart, copies of a log that failed every read counted as silent, though their nodes were well. A single sound copy is believed only once all others have answered, so the log was neither sealed nor listed as lost.

**Cause.** A survey knew damage only as a wrong checksum, and let an error of the disk fail the call.

**A fix that was undone.** `ae4bc077` reported such a copy as damaged and empty, as the scrubber judges it. An independent test on real processes then showed three things, each in two runs of two.

- With one copy old and a passing error on the other two, the log was sealed three rows short, and the whole copies were deleted with no report (BD1). `67bf8071` waits, and keeps all.
- A passing error on every copy of the coordinators' log halted the coordinator (BD2).
- A log with a bad sector in each copy was listed, but `lost abandon` did not end, since a salvage fails on the same error (BD3).

We undid it, which cures the first two. No release had it. An error that may pass is no evidence about a copy, so it needs a standing of its own, which counts for the list of losses but never for a seal. To read bad sectors as zeros has BD1's flaw too.

To count such an error for the list alone was weighed, and not built. A passing error would then raise the alarm, and the `lost abandon` that the list invites would still not end (BD3).

**The fix.** A node remembers since when each page of a copy has failed (`BadSectors`). Once all of them have for a minute, it answers a sealer with the error `DATA_LOSS` in place of `UNAVAILABLE`. That counts for the list of losses and for a salvage.
The salvage passes over those pages, and fails while any is younger. Reads go round bad pages too, since a window or a seek would otherwise fail on frames that are sound. A read that needs such a page is still `UNAVAILABLE`, which keeps BD2 away.

| option | verdict |
|---|---|
| A new standing in the reply | Not built. An older sealer would count the unknown value as a copy heard, which is BD1. An error cannot become testimony in any build, so `SealChoice`, its model and the cluster's version stay as they are |
| The catalog counts the minute | Not built. The salvage needs the same judgement, and only the node knows which pages fail |
| One time for the whole copy | Not built. A passing error on a sound page, at the moment of the salvage, would be given up with the old ones |
| Unreadable pages as zeros | Only while searching. A frame whose payload is zeros there would verify, and then fail every reader, so a frame ends at the first such page |

**Tests.** The simulated disk now has bad pages, and a failing disk in the main seeds cannot read every third page. `BadSectorsTest` has bad pages at the start, middle and end, BD1's history for 50 s and for five minutes, a new error beside an old one, and a file.
All but BD1's cases were seen to fail without the fix. `FenceFaultsTest.aLoneCopyIsNotBelievedWhile…` still guards the seal on real nodes.

**Cost.** Such a log is listed after a minute, and its shards wait for an operator, even if one copy is whole. A restart of the node begins the minute anew. A copy whose file cannot even be opened is still only waited for, since that may be a lack of permissions or descriptors.
