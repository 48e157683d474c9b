# A check by a filter starves on a busy row

Ids: HB5. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

Beside eight threads that incremented another column of the row, five calls of `checkAndMutate` with a filter took 11 to 40 s each. HBase's took at most 0.1 s. With HBase's default timeout nothing ends the loop for 20 minutes. Of two later runs on quieter cores, one held.

## Cause

`RowWrite.afterReading` reads all that the filter could see, writes only if all of that is unchanged, and begins again with no priority. By reading, increments with a range of time and appends to values of over 256 KB do the same.

## A cure, not yet tried

Have servers make the check for the filters that `Narrowing` translates. For the rest, let a change that has lost a few times hold the row for one round trip.

Test: none yet.
