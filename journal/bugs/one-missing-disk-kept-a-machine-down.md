# One missing disk kept all of a machine's nodes down

Id: O3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A node's data folder was a link to a disk that had died. `refloat machine up` then started none of the nodes that came after it in the list, at any tick of the timer.

**The cause.** The first node that could not be launched ended the loop over all of them. A port that was taken did the same.

**The fix.** Every node is tried, and those that failed are named at the end, with exit code 1. A link that leads nowhere is reported as a disk that is not mounted.
The test found a twin: giving `machine up` its options again failed on the same link before it had started anything.

`MachineCommandsTest.aDiskThatIsMissingKeepsOnlyItsOwnNodeDown` failed without the fix. The hunt's reproduction `dead-link.sh` holds.

**What it cost.** Nothing.
