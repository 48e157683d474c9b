# A key that began with `-h` was taken for a call for help

Id: O5. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

**How it showed.** `put t -hQ3xZk9 m:q v`, `put t k m:q -hello` and `delete t -hDoomed` printed the help, did nothing, and exited with 0.

**Cause.** The parser read `-hello` as `-h` and further short options, and a call for help hides every other mistake. A key or value that is exactly `-h` or `--help` did the same.

**Fix.** Short options can no longer be joined, and help is refused, with exit code 2, if the command was also given an argument such as a table. A key or value that begins with `-` goes after `--`, as before.
We looked for other words that the parser might change. `@file`, `${name}`, quotes and `--` are all stored as they are given.

**Test.** `StoreCommandsTest.keysAndValuesThatLookLikeOptionsAreStoredAsTheyAreOrRefused` failed without the fix.

**Cost.** `refloat put TABLE --help` is now an error, which points to `refloat put --help`.
