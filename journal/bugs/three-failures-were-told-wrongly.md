# Three failures were told wrongly

Id: RD12, RD13, RD14. Status: fixed.

Found by: an independent test of the client, the guards and the tools at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

An invalid key or value ended a thread of YCSB (RD12). The console blamed the coordinator for a mistyped name (RD13). `increment` on a full output exited with 1, and did not say that it had counted (RD14).

## Cause

Each caught its failures around too little, or put all of them into one kind.

## Fix

YCSB counts `ERROR_INVALID`. The console answers 400 with the reason. Every command whose result cannot be printed says that its change has taken effect.

## Tests

`RefloatBindingTest`, `ConsoleTest.aMistypedName…` and `OutputTest` failed without the fixes.

## Cost

None.
