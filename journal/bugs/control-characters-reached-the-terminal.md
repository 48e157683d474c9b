# Stored control characters reached the terminal

Id: none; one of the small points beside X3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Only by reading. `get` and `scan` escaped the control characters of ASCII, but printed U+0080 to U+009F as they were. Some terminals take those as commands,
so whoever could write a cell could steer an operator's terminal.

**Cause and fix.** `Escapes` looked only below U+0080. It now prints each such character as its two bytes, such as `\xc2\x9b`, which `import` reads back as before.

**Test.** `EscapesTest.controlCharactersBeyondAsciiDoNotReachTheTerminal`, which failed without the fix.

**Cost.** None, but that such values are printed differently.
