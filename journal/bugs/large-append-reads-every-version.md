# An append to a large value reads every version

Id: PB4. Status: open.

Found by: an independent test at `4aec7cd4` that followed others' public reports and a new user's first day.

## How it showed

One thread appended 1 KB at a time to a cell whose family keeps 1,000 versions. Append 250 took 17 to 42 ms, and append 257 over a second. Append 444 failed with "the versions of one column are too large for a reply; ask for fewer", though the caller had asked for none. With one version, all 600 were taken.

## Cause

A server returns at most 256 KB from a change, so a larger append goes to `RowWrite.afterReading`. Its `cellsNeeded` reads all versions of the column, and makes them the write's condition. By reading, an increment or append with its own timestamp or range of time does the same.

## A cure, not yet tried

Read and test only the newest version, and the one that is added to. Better, let a server return a large value without remembering it for retries.

Test: `LargeWritesTest` looks at how many versions such an append asks for.
