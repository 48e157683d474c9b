# Patterns within the documented limits were refused

Id: DA7. Status: fixed.

Found by: an independent test of data at `67bf8071`, on real processes.

## What a user saw

Five times `a{1000}` was refused as over 10,000 characters, and a pattern of 100 letters on a value of 10 MB.

## Cause

Every copy of a repeat was counted as optional, which takes two instructions. The limit on a match left no room for the three that every program has.

## Fix

Only optional copies count twice, and the limit has that room. Operators still count for more than one character each.

## Tests

`ByteRegexTest.anExactRepeatCountsAsItsCopies` was seen to fail without the fix. The same class holds the estimate against RE2/J's own count for 300,000 random patterns.

## Cost

The longest match may take 3% longer.
