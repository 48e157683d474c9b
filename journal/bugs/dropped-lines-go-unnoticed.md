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
A `cat` that dies exactly after its first file is therefore only remarked on. Nothing in the lines names the export, so that equal tables still give equal files.

**What is left.** Lines that are dropped from a plain `scan --tsv` go unnoticed, since it is byte for byte what a person might write. So would the removal of both marks. Its withheld newline stays.

**Tests.** `StoreCommandsTest.norDoesAnExportThatAnotherProgramHasCutOrChanged` cuts an export at every byte. It replaces the expected failure, which cut a plain scan.
