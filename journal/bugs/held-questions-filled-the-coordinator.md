# Held questions and watches filled the coordinator's heap

Id: GU4, GU5. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** On a heap of 256 MB, a monitor ended both coordinators with 6,000 padded calls to `Locate`. A reader ended the active one with a dozen calls of 1,000 watches each, or with 4,000 padded watches.

**Cause.** A request of up to 1 KB was not counted, though unknown fields make it fifty times that as objects. A session counted its watches by number, and neither their requests nor their unsent answers by size. And each made-up id of a table got a whole map packed for it alone.

**Fix.**

- A question goes uncounted only if it takes at most 4 KB of the heap. The port's limit on streams bounds those. Larger ones share a thirty-second of the heap for each role, apart from what rows and nodes' calls use.
- A watch keeps only its known fields. Unsent answers share a sixteenth of the heap, beyond which a watch is refused and its client asks by a call of its own.
- A wrong id or version gets the shared read of the whole map.
- The cache of long news could take 256 MB on any heap, as we saw by reading. It now takes an eighth at most.

We did not discard unknown fields while parsing, since some handlers must see them to refuse a client that is too new.
`drill hostile` had lists of services, which lacked six. It now finds them all on the class path, and has the attack `padded-calls`.

We also found that the 1,024 receipts which a client keeps were over the limit of a question, so that a busy operator's client could have none confirmed. That call now has the limit of `WatchMaps`.

**Tests.** Both cases of `WatchSessionsTest`, `RequestScreenTest.heldQuestionsThatAreTinyOnlyOnTheWireAreCountedAndKeepNobodyElseOut` and `asManyReceiptsAsAClientKeepsGetThrough` were seen to fail. The third then had 330 unknown fields, which are now refused outright, so it was given 250 to reach the budget. The shared read and the size of the cache have no test of their own.

**Cost.** Each question is read twice. Reads and writes of rows are not. A server looks at each of their parsed parts instead, and counts unknown fields at any depth at 64 times their bytes. At first it saw only the outermost, as `PaddedCallTest` showed.
That walk is written by hand, since it runs for every call, and `UnknownBytesTest` holds it against the protocol's descriptors. Its time was not measured.
