# Lowering a limit deleted cells with no question

Status: fixed.

Found by: a trial as a metrics company would use the store.

## How it showed

`table alter T --family t,age=6m`, meant as six months, emptied a table of 5,760,000 points. `--yes` was asked only for `--drop-family`.

## The options

| option | verdict |
|---|---|
| The command reads the limits, compares, and submits | Races. With an age of 1 day and a raise to 91 queued, `age=2d` looks like a raise, and is a lowering by its turn |
| The same, with the schema's version as a condition | Safe, but any two queued alterations would conflict, and a repeat with `--token` would be a different request |
| **The coordinator judges, at submission and again under the table's lock** | Chosen. It costs one new tag in the procedure log, so that the guard survives a takeover |

The refusal lists drops and lower limits together. Had the command kept its own refusal of drops, a user would have added `--yes` for that and confirmed an unseen lowering with it.

The same slip at `table create` deletes nothing at once, and everything later. So both commands repeat each age in words.

Leaving a limit out of `--family` was suspected too, but it leaves that limit as it is. Java's `alterTable` and Bigtable's API set both limits and have nobody to ask, so they stay as they were.

Tests: `StoreCommandsTest.whateverWouldDeleteCellsSaysWhichAndNeedsConfirming` and `aRaiseThatHasBecomeALoweringByItsTurnIsRolledBackByTheNextCoordinator`.
