# A catalog member could be taken in under another name than its own

Id: F9. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

A new member advertised `localhost:PORT`, and the operator ran `catalog replace OLD 127.0.0.1:PORT`. That succeeded, and all looked healthy. At the next restart of another member the catalog stopped for good, since a census counts no answer under a wrong name.
A second spelling of a member that was *already* in the group was accepted too. Its one disk then counted twice towards a majority.

## The cause

Only the census checked who was answering. A member took votes, entries and questions about its term whomever they were meant for.

## The fix

Each of those calls says whom it is meant for, and any other member refuses it. So `catalog replace` fails at once and names the right spelling, and `catalog status` does not show such a member as running.

`CatalogGroupTest.aMemberIsNotTakenInUnderAnotherNameThanItsOwn` and `aMemberAnswersNoCallThatIsMeantForAnother` failed without the fix.

## What it cost

One new field between members. A member that an older build took in under a wrong name now counts as down, until it is started with that name or replaced.
