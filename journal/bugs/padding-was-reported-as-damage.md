# What a crash left behind a log was counted as damage

Id: ST13. Status: fixed.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

After one kill of a file node, a sound disk counted damaged copies, which fired `RefloatDamagedCopies`.

## The cause

The scrubber called every copy damaged that had bytes after its last valid frame. A crash leaves zeros there, and a power cut a torn frame.

## The fix

Padding is left out. A torn frame cannot be told from damage by its node, so the catalog answers each report with whether it counted on the missing bytes, and only then is it counted.

`NodeHealthTest.whatACrashLeavesBehindALogIsNoDamage` was seen to fail without the fix.

## What it cost

While the catalog is away, damage is counted late.
