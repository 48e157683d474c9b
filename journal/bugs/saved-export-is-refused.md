# An export that an editor has saved is refused

Id: PB6. Status: open.

Found by: an independent test at `4aec7cd4` that followed others' public reports and a new user's first day.

## How it showed

Files that each began with a byte order mark, joined by `cat`, gave "line 4: expected row, F:Q and value with tabs between them, but found 1 field(s)". A space after a first line gave the same, and tabs that a spreadsheet had added gave "found 4 field(s)". A space after a last line was reported as missing or changed lines.

An export with no newline after its checksum "may have been cut off", though the checksum shows that it is whole. The manual does demand that newline.

## Cause

`ExportPart.begunBy` wants the exact text, and only the mark at the start of the input is dropped. `CellLines.next` asks for the newline before it looks at the line.

## A cure, not yet tried

Strip a mark and blanks before matching a first or last line. Let a matching checksum stand for the newline.

Test: `SavedExportTest` joins two files with a mark each.
