# Requests waited out their whole timeout, though they could be answered or refused

Id: L2, L4, L5, L6. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

No data was harmed. L2 was seen with real processes, and the others were found by reading.

| | what happened | cause | fix |
|---|---|---|---|
| L2 | Writes that were in flight while their table was dropped and made again were never tried again | When a shard refuses, one request tries again as a scout, and the rest wait for it. The scout moved on to the new table, and left them with the dropped one | No request is held for a shard that the map no longer shows |
| L4 | A call to the coordinator waited just after a takeover | One thread had noted the old coordinator. Another found the new one and sent the call there. The first then cancelled that, and sent it to the old one | After sending, a call looks again at who is active |
| L5 | A read that a server refuses before parsing it, such as one of over 24 MB, was sent again and again, and ended as `TIMED_OUT` | A refusal of the whole call was taken for a lost call | The client refuses a request of over 24 MB itself. If a server calls a whole call invalid, and it holds one request, that request is `INVALID` |
| L6 | `Admin`'s calls went on after `close` | Only reads and writes were failed | They fail too, with `ABORTED`. A submission's effect is then unknown |

**Tests.** For L4, `ActiveCoordinatorTest.aCallThatSetsOutJustAsASuccessorIsFoundEndsUpThere`. For the others, the last four of `NoHangTest`. All failed without the fixes.
The hunt's reproduction of L2, `StrandedByNamesake`, now holds.

**Cost.** A request that is too large for one server's heap now fails at once. Before, it might have found a larger server within its timeout.
If it is a write, its effect is given as unknown, because the client does not rely on a failed call having done nothing.

## Attempts to break it

An independent reviewer read whether a blameless request can now end as `INVALID`. No way was found: a passing lack of memory has another code, and on a stream that calls share, a request that is refused fails alone.
The two threads of L4, and the scouts of a dropped table, were also read in each order. Nothing was found.
