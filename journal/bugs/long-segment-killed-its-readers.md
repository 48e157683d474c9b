# One long segment of log killed every server that read it

Id: RV1. Status: fixed.

Found by: an independent test of recovery at `67bf8071`.

## How it showed

A server took a heap's worth of writes while the catalog was away, and died. Every server that read its log ran out of memory, again after each restart.

## The cause

A writer that can get no next segment goes on in its present one. A segment is one stretch, and a splitter read a stretch whole.

## The fix

A splitter stops after 24 MB of edits, and says where. The heir asks for the rest, and in later passes for exactly the pieces that it has found. Nothing stored changes, so this also applies to a log that an older build left or fenced.
Cutting by the count of entries would only guess at bytes. Bounding the writer would stop writes while the catalog is away, and leave existing logs deadly.

`RecoveryTest.aLongStretchIsHeldOnlyPieceByPiece` was seen to fail without the fix.

## What it cost

The first pass takes a stretch's pieces one after another, and a file node finds each by following the frames from the segment's start. Full segments on HDFS are read in several pieces too. Neither cost was measured.
An heir of an older build still gets a stretch whole.
