# In some locales the catalog could not find its snapshots

Id: OP3. Status: fixed.

Found by: an independent test of the operator's work at `67bf8071`.

## How it showed

Under `fa_IR.UTF-8` a cluster served, but did not start again after a clean stop. Every member called its disk damaged.

## The cause

A snapshot's name was formatted in the locale's digits, and looked for in ASCII ones. The log before it had been purged.

## The fix

The name is formatted in the root locale, and recovery renames a snapshot that has any other digits. `Main` makes the root locale the default of every command and node, which covers the gateway's patterns, printed ids and libraries.
A search found no other stored name that follows the locale, and no change of case that does. Error Prone's `DefaultLocale` check stays off: over 200 lines format numbers for messages, which the default now covers.

`DamagedFilesTest.aSnapshotThatWasNamedInALocalesOwnDigitsIsFound` was seen to fail without the fix.

## What it cost

Commands print numbers in one way everywhere.
