# A catalog that heard no file node gave them all up

Id: F13. Status: fixed.

Found by: a tester of the core promises, with real processes.

**How it showed.** The file nodes were cut off from the catalog, and from nothing else. After a minute `refloat check` called files unreadable that had three good copies on running nodes, and repair sealed every open segment. An operator who believed it could have given those files up.

**The cause.** Each node's absence was counted alone, so all were given up together.

**The fix.** Absence is not counted while no file node at all is alive. The fault is then more likely the catalog's own, and repair has nowhere to copy to anyway.

**The test.** `LostSegmentsTest.nothingIsLostWhileNoNodeAtAllIsHeard`.

**What it cost.** If every file node really is gone, nothing is called lost until a new one has run for the usual wait.

**What is left.** If the catalog still hears one node, it gives up the others as before. It cannot tell them from dead ones.
