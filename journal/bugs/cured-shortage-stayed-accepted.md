# A shortage that had been cured cost a later undo

Id: OT15. Status: fixed. The mechanism and its tests have since gone: [undo no longer gives way](promised-undo-gave-way.md).

Found by: an independent test of the operator's tools at `c383f078`, on real processes.

**How it showed.** Disks were nearly full, and a file node went down. The operator made room, and then dropped a table. Repair filled the other disks, and the drop's undo was deleted with no half hour.

**Cause.** [The fix of BP1](takeover-kept-disks-full.md) held on to an accepted shortage for as long as any node was away, in case the absence only hid it.

**Fix.** A shortage counts as the old one only if it is back at the very look that finds the nodes back. One that comes sooner or later, or while no coordinator looks, is new. To go by the absent nodes' last known room was the other option, but that room does not show what has been deleted since.

**Test.** Both cases of `UndoAndRoomTest.butOneThatEndedDuringAnAbsenceAndThatRepairBringsBackIs` were seen to fail without the fix.

**Cost.** If a full node returns while another stays away, the old shortage earns a needless half hour, as in CO17.
