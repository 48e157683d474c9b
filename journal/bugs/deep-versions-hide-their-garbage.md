# Deleted versions of deep columns keep their space

Id: CE4. Status: open.

Found by: an independent test of deletes, versions and compactions at `4aec7cd4`.

## How it showed

20 columns of 20,000 versions lay beside 20,000 small rows. Two minutes after the oldest nine tenths were deleted by time and flushed, the files had 44.5 MB, against 4.7 MB after `table compact`. After `deleteRow` of those 20 rows they had 44.5 MB, against 0.3 MB. With columns of 500 versions the space came back by itself.

## Cause

`GarbageSurvey.isHidden` steps down a sampled cell's column from its top, and takes the cell for live after 1,000 steps. Nearly every sample lies deeper. `Garbage.bytesDeleted` takes each tombstone for an average row, so it sees nothing either. By reading, overwrites across files under a limit of over 1,000 versions are missed too.

## A cure, not yet tried

Ask the tombstones about the sampled put directly, which takes no walk. Walk only to count versions, and stop once the limit is full.

Test: `DeepAndWideRowsTest` deletes one row of 20,000 versions. It passes with 40 rows of 500.
