# An attribute's control characters reach the terminal

Id: GT8. Status: open.

Found by: an independent test of the gateway at `4aec7cd4`.

## How it showed

`table list --json` printed U+009B, which begins a command to a terminal, and U+007F as they were. It escaped U+001B. `scan --json` spelt out all three.

## Cause

`Output.Json` leaves escapes to Jackson, which escapes only what is below U+0020.

## A cure, not yet tried

Have it write every control character as `\uNNNN`.

Test: `JsonEscapesTest` prints those three.
