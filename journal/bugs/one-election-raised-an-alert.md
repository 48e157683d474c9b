# One election of the catalog raised the alert that it keeps electing

Id: F52. Status: fixed.

Found by: a tester of the operator's tools, with real processes, who read the gauge and the rule.

## How it showed

A member of the catalog started while another was down, as in the documented replacement of a dead member. The gauge `refloat_catalog_term` went from 1 to 1002, which met the rule of `RefloatCatalogKeepsElecting`. Its instructions then sent the operator after slow disks.

## The cause

The rule took the rise of the term in 15 minutes for the number of elections. But a member that rejoins without hearing all the others raises the term by 1,000 at once, on purpose.

## The fix

The rule counts how often the term has changed: `changes()` in place of `delta()`.

## The test

`SecureClusterTest.electionsAreCountedByHowOftenTheTermChangesAndNotByHowMuch` checks only the text of the rule, and was seen to fail without the fix. No Prometheus was at hand, so the rule itself has not been run.

## What it cost

Several elections between two scrapes count as one. The alert needs six changes in 15 minutes, so it cannot fire if the members are scraped less often than every two minutes.
