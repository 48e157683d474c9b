# The first flush of an outage was not noted, and writes stopped

Status: fixed. Two independent tests of [the change that caused it](../decisions/small-costs-of-a-server.md) found it, before any release.

**How it showed.** On real processes, with `--flush-shard-mb=1` and the coordinator killed, one put of 5 MB made every later put to its shard fail with "too many unflushed edits". With `--flush-log-mb=8` and the coordinator paused, puts of 10 KB to one shard were refused from 16.7 MB until it resumed. Neither server wrote a flush note. Nothing was lost, but writes are promised to go on without a coordinator.

**Cause.** To spare a look at every shard, `FlushNoteWriter` first asked `FileReports` whether any report was queued. But a report leaves that queue when it is sent, and not when it is answered. So the first flush of an outage was noted only once a second had queued behind it. If the first had reached a limit, writes were refused and no second came. The tests of outages write to twelve shards, and always had a second.

**Fix.** The shortcut is gone. Counting the reports in flight would have cured this case too, but each shard's `FlushTracker` already knows what is unrecorded, and a second account of that is not worth its gain.

That change had two other shortcuts, and by reading neither can miss work. `MemtableCompactor` looks on every fifth tick at the latest. `SpareSegments` skips a node only if a refuge passes each test that it could have chosen.

**Cost.** At most 2.1 µs of a write's 155, which is what this shortcut and the compactor's gave together.

**Test.** `NoCoordinatorTest.aFirstFlushThatFillsItsShardIsNoted`. Without the fix its last put is refused for all of its 20 s.
