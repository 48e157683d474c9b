# A new node used a catalog that was too old to tell its format

Id: N59. Status: fixed.

Found by: the fix for [a refused upgrade](refused-upgrade-left-two-builds-running.md), which left it.

**How it showed.** A server or coordinator that `refloat run` started beside a catalog of format 1 was not stopped, and could write what the old build cannot read.

**Cause.** A leader that told no format was accepted, because some builds of the format of that time told none either.

**Fix.** Every release since `eca08f7b` tells its format, and no earlier one can be upgraded in place. So such a leader is now refused.

**Test.** `LeaderSearchTest.norIsOneThatIsTooOldToTellItsFormat` was seen to fail without the fix. No old build was run.

**Cost.** None.
