# A machine whose disks were not mounted took another host name

Id: OT2. Status: fixed.

Found by: a second independent test of the operator's tools at `67bf8071`.

**How it showed.** `machine up` accepted another `--host`, and started an empty file node. With the disk back, it refused the true host.

**Cause.** `DeployedMachine.holdsData` took a folder that it could not list for an empty one.

**Fix.** Such a folder, and any link to a disk, counts as holding data. To test only for links that lead nowhere would miss an empty mount point.

**Test.** `MachineCommandsTest.machinesStartInAnyOrder…` got no refusal of the host without the fix.

**Cost.** To correct a mistyped host of a machine with linked disks, its links must be removed first.
