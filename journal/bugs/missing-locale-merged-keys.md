# Under a locale that is not installed, different keys became one row

Id: E9. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** With `LANG=xx_XX.UTF-8`, as after ssh into a machine that lacks the caller's locale, `refloat put` of the keys `René` and `Renè` exited 0 twice.
Both went to one row, whose key was neither.

**Cause.** Java falls back to ASCII if any part of the locale is missing, and turns each other byte of an argument into U+FFFD. The launcher mended only the names `C` and `POSIX`.

**Fix.** `scripts/launch.sh`, which a release uses too, asks `locale charmap`. If the answer is ASCII or a complaint, it uses `C.UTF-8`.
And the command refuses any argument that holds U+FFFD, which covers a machine without `C.UTF-8`, and bytes that are not UTF-8.

**Tests.** `LauncherTest` runs the real script under four locales, and `FailureTest.anArgumentThatCouldNotBeDecodedIsRefused` checks the refusal.
The latter, and the three cases with a missing locale, failed without the fix. The hunt's reproduction `CliWrongBytes locale` now holds.

**Cost.** Each command starts one more small process. A key or value that really holds U+FFFD cannot be an argument any more. `refloat import` and the client library take any bytes.

## Attempts to break it

An independent reviewer read the other ways in and out. `import` takes bytes, results are always printed as UTF-8, an argument that begins with `@` is not taken for a file, and a machine without `locale` gets `C.UTF-8`. Nothing was found.
