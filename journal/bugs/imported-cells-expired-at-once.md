# Imported cells had expired on arrival (PB5)

An independent test of a new user's day at `4aec7cd4` found it. In a table that keeps 30 days, `import` took `@1799590385000` and `@1799590000s` for microseconds, and so for 1970. It said "Imported 1 cell(s)", and no read found the cell. `put --at` did the same.

## Cause

Nothing compared a given timestamp with its family's limit on age. And `import` had its own parser, which refused the safe forms `…ms` and `2027-01-10T12:00:00Z`, and took any last `s` for the mark of a picked timestamp.

## The fix

`import` uses the parser of the other commands. `AgeCheck` refuses a timestamp that is past the limit and lies where seconds or milliseconds since 2001 would, which is in the first months of 1970. That is a bad line, so nothing is imported. Other expired cells are counted in a note.

Refusing every expired cell was not taken: an export always has some by the time it is imported. Nor was refusing an input in which all are expired, which lets one good line hide a million bad ones.

## Cost

A family with no limit on age still stores such a cell under 1970, where reads find it. The note goes by the clock of the machine that imports.

## Test

`ImportCases.aTimeInAnotherUnitIsNotImportedOnlyToExpire`.
