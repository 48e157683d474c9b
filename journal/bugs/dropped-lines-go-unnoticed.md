# An import does not notice lines that another program has dropped

Id: N20. Status: fixed for exports. A plain `scan --tsv` stays plain.

Found by: the fix for [a failed scan](failed-scan-looked-whole.md), which left it.

**How it shows.** `scan --tsv | head | import` succeeds, and the copy lacks rows.

**Cause.** The first lines of an export are, byte for byte, a valid input that somebody could have written.

**Why it stayed open.** No reader can tell the two apart. It takes a first line that promises a last one, which would break every program that reads three fields from each line. A backup has such checks.

## The cure

`scan --tsv --versions` and `snapshot export` now begin with a line that says so, and end with the count and the CRC32C of their lines. `import` checks them whenever it sees either, and refuses an empty input, which is all that a scan leaves that is killed at once.

| option | verdict |
|---|---|
| A last line on every `--tsv`, which `import` demands unless told otherwise | It breaks every script that reads three fields, and every file that a person types |
| A last line alone, checked if it is there | `head` removes it, and with it the check |
| **A first line that promises the last, only where timestamps are asked for** | Chosen. That form exists to be imported |
| A checksum of the bytes | An export that an editor has saved with CRLF or a byte order mark would be refused. So it covers the lines as they are read |

Neither line has a tab. Such a line was always an error, so no input changes its meaning, and a row may still be called `# refloat export`.

**Parts.** `cat exported/*.tsv` can lose a whole file too, so each first line says which part of how many it is. To demand them all would have ended importing parts side by side. So one part alone is taken, with a note, and two or more must be all.
A `cat` that dies exactly after its first file is therefore only remarked on.

**Two exports passed for one (TS2, fixed).** At first nothing in the lines named the export, so that equal tables would give equal files. Parts were told apart only by how many their export had.
A copy of Tuesday's folder over Monday's that stopped halfway was then imported as a whole table, with exit code 0 and no note. So was a whole export followed by half of another.
Each part of a `snapshot export` now has that export's random id in its first line, and an input of several parts must have all of each export. An id made from the snapshot would have kept the files equal, but not told two selections of cells, or two sets of shards, apart.
`StoreCommandsTest.thePartsOfTwoExportsDoNotPassForOne` has four such inputs.

**What is left.** Lines that are dropped from a plain `scan --tsv` go unnoticed, since it is byte for byte what a person might write. So would the removal of both marks. Its withheld newline stays.

**Tests.** `StoreCommandsTest.norDoesAnExportThatAnotherProgramHasCutOrChanged` cuts an export at every byte. It replaces the expected failure, which cut a plain scan.
