# The system's errors are recognised only in English

Id: AM8. Status: open.

Found by: a review of what the code assumes of its platform, at `4aec7cd4`.

## How it showed

With `LANGUAGE=de` or `ja`, a call to a closed port did not count as refused. The harm is inferred, and was not staged. `LivenessProbe` and `FailoverMonitor` lose their quick verdict on a killed process. At a quota the ballast is not given up, and `DiskProbe` may call a sound disk dead.

## Cause

`Network.refused` looks for "refused" in an exception's text, and `Ballast.noteIfForLackOfRoom` for "No space left" and "quota exceeded". Those words come from `strerror`, which follows the locale, and the launcher keeps any locale that has UTF-8.

## A cure, not yet tried

Have the launcher set `LC_ALL=C.UTF-8` and unset `LANGUAGE`. The test would then have to move to the launcher.

Test: `TranslatedErrorsTest` gives `Network.refused` the German text. The quota has no test.
