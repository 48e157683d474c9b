# An upgrade that was refused left two builds running

Id: F11. Status: fixed.

Found by: a tester of the operator's tools, with real processes, who attacked [the fix for R2](one-start-spoiled-older-data.md).

**How it showed.** A build of another format was tried on one rack. `machine up` failed with "Nothing was changed", and the operator went back to the old build. But the new coordinator and server had started, and stayed.
Later that coordinator took over and wrote snapshots that the old ones could not read. After the next restart neither build could start the cluster.

**The cause.** Only file nodes and catalog members checked the format, since only they have a folder.

**The fix.** The catalog now tells its format to each client, and one of another format does not use it. So a server or coordinator writes nothing, and its log has both numbers.
Earlier builds tell none, and that cannot be refused without also refusing those of the present format. So `machine up` also reads the records in all of the machine's folders before it starts any node.

**The tests.** `LeaderSearchTest.aLeaderOfAnotherFormatIsNotUsed` and `MachineCommandsTest.noNodeStartsOnAMachineThatHoldsDataOfAnotherFormat` failed without the fix. The tester's script was not run again.

**What it cost.** One more field in a reply of the catalog. One folder of another format now keeps a whole machine from starting.

**What was left.** A catalog of format 1 does not say so. [That is refused too by now](catalog-that-told-no-format-was-used.md).
