# Copying a table with its versions kept only the oldest

Id: E10. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** `refloat scan t --tsv --versions 3 | refloat import copy` exited 0, and the copy had only the oldest version of each cell.

**Cause.** The lines had no timestamps and came newest first, and of two lines for one cell the later wins.

**Fix.** With `--versions` (at first [only above 1](documented-copy-dropped-versions.md)), `--tsv` prints a fourth field: `@` and the timestamp in microseconds. `import` writes such a line as that version.
The sign keeps a number after a stray tab from passing for a timestamp, so any other fourth field is still refused.

**Test.** `StoreCommandsTest.aCopyOfSeveralVersionsHasThemAllWithTheirTimestamps`, which failed without the fix. The hunt's reproduction `CliWrongBytes versions` now holds.

**Cost.** A change of format for `scan` and `get` with both options. A plain `--tsv` has its three fields as before.

## Attempts to break it

An independent reviewer imported and printed six versions of 600 KB, with timestamps from 0, whole and in pieces (`StoreCommandsTest.aColumnThatTakesSeveralRepliesIsPrintedAsItWasImported`). The lines came back unchanged.
