# An owner undid its way past its limit on space

Status: fixed.

**How it showed.** An owner filled its space, dropped the table, filled another, and then undropped them all. A truncation or a range delete did the same, with a restore of its undo.

**Cause.** Snapshots for undo count for nothing, or no deletion would make room. And no limit stood in the way of an undo.

| option | verdict |
|---|---|
| Count snapshots for undo | A full table could then be helped only by a purge |
| Judge every undo as a clone is | Writes overshoot a limit, so a full table that was dropped by mistake could never return |
| Refuse only once the limit is reached | Twice the limit would still be allowed |
| **Judge an owner's as a clone is, unless nothing else is under that limit** | Chosen. An admin's undo always works, and the refusal says so |

It is judged on arrival and again in the step that brings the rows back, so two at once cannot count on the same space. Only what it adds counts: not the table that it replaces, nor a file that a range's table still has.
Our first form counted such a file twice, and would have refused to undo a small range delete in a table of one large file.

Files that only ordinary snapshots have [joined that sum later](snapshots-passed-a-limit-on-space.md). Without TLS there are no owners, so anybody's undo works.

**Also.** An owner could not run `snapshot export`, whose clone was named `export-ID`. For a caller that is no admin it is now `TABLE.export-ID`, which the owner's pattern covers and its limit on space counts.
One that owns a single name needs a grant of `TABLE.export-*` too. To let a table's grant cover such clones by itself would have given it tables outside its limit.

**Tests.** Five ways to undo in `OwnerShareTest`, and `SecureClusterTest.anOwnerExportsItsOwnSnapshot`, were seen to fail.
