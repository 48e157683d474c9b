# A rule that archives old objects froze the newest backup

Id: AM6. Status: fixed, if the nodes may read the bucket's rules.

Found by: a review of our assumptions about S3 at `4aec7cd4`, by reading. It was staged only against a mock.

## What a user would see

With "to Glacier after 30 days", day 29's backup shares day 1's files. Two days later it is listed as complete, but cannot be restored without hours of thawing.

## Cause

We took S3 to announce that it will delete or archive an object. `x-amz-expiration` announces only the first, and nothing about an object announces the second.

## Fix

`ArchiveRules` reads the bucket's lifecycle rules, once for each call that copies files. A backup shares no file that an enabled transition to Glacier or Deep Archive covers.
The other way was to share no file past some age. No age is right for every rule, and every bucket without one would pay for a full copy each time that it passed.

## Cost, and what is left

Under such a rule every backup is a full copy, as it already was under a rule of expiry.
If the rules may not be read, files are shared as before, since an hourly schedule would otherwise grow a hundredfold for a missing permission. A rule that is added later still reaches the files that the newest backup already shares, until the next backup. Intelligent-Tiering's archive tiers are not looked at.

## Tests

`RepositoryContract.norIsOneThatItWillArchive`, seen to fail without the fix, and `OddRepliesTest.soAreTheRulesThatWillArchiveAnObject`.
