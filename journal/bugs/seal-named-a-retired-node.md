# A late seal could list a copy on a retired node

Id: F7. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

This was found by reading. A fence has a second node fetch a segment, and is then paused. That node retires, since no listed copy holds it up, and is switched off. The fence wakes, and records the seal on both,
so for a moment the segment has one copy. The catalog refused retired nodes in commits, new segments and moves, but not in seals.

It now skips such a seal. The segment stays open, and the fence is tried again, which is all that it costs. `RetirementTest.norCanASealerThatIsLate` sends that seal, and failed without the fix.

## Attempts to break it

An independent reviewer read it, and found nothing. A seal that is skipped only leaves its segment open, for the next fence or for repair.
