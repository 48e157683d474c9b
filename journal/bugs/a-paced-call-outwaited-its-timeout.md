# A paced call waited for longer than its timeout

Status: fixed.

Found by: reading, and then in `BulkPaceTest`'s model.

The [pace of bulk work](../decisions/pacing-bulk-work.md) spaced its calls so that the whole queue would begin within an eighth of the time that the *first* of them had left. So a `getAll` with a timeout of 2 s, behind a job whose calls had 70 s, could wait for 9 s.
That takes a narrow window, as during a recovery. Before the pace the call would have been served in its turn.

Each call now also has a latest start, at a quarter of its own time. An eighth would have replaced the spacing in a long queue, and let its calls go in bunches. Ordering the queue by deadline would have lost the fair turns between jobs.

Test: `BulkPaceTest.norDoesOneWithAShortTimeoutBehindThoseWithLongOnes`.
