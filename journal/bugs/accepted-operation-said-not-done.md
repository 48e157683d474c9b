# The client said "certainly did not happen" of a drop that then happened

Id: E6. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** `Admin.run` submitted the drop of a table, and then lost the coordinator while it waited. It threw `TIMED_OUT` with the effect `NONE`,
which means "it did not happen and never will". The drop was durable, and the table went.

**Cause.** The wait asks for the operation's state. That is a read, and every failure of a read had the effect `NONE`. So had an interrupt.

**Fix.** Every failure of `Admin.await`, and so of `run` after the submission, has the effect `UNKNOWN` and names the operation.
The command line waits through the same method, so it now prints the id and "its outcome is unknown". The gateway answers `DEADLINE_EXCEEDED`.

We read every other place that gives that answer, in the client, the command line and the gateway, and changed two:
- A submission or a cancellation may be sent more than once. The coordinator checks the caller's role before it looks at the token, so a denial of a later copy
  says nothing of an earlier one. Such a denial is now `UNKNOWN`. The denial of the only copy is still `NONE`.
- A failed `import` said "the first N cells were imported", although some of the next batch may have been too. It now says so.

**Tests.** In the client's `AdminTest`, `anOperationThatWasAcceptedMayHappenHoweverTheWaitForItFails` and `aDenialIsFinalOnlyIfNoEarlierCopyWasSent`. Both failed without the fix.
The new words of `import` have no test. The hunt's reproduction `DropSaidNotDone` now holds.

**Cost.** A wait for an id that does not exist also says that the outcome is unknown, since the coordinator may have forgotten the operation.

## Attempts to break it

An independent reviewer read every way in which a submission, a cancellation or a wait can fail, looking for a `NONE` that a late copy could make false. There was none: the coordinator's refusal uses up the token.
The words of `import` still have no test.
