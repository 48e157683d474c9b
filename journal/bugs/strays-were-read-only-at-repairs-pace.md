# Shards stayed offline beside good copies that the catalog did not list

Id: ST2 again. Status: fixed.

Found by: [running ST2's old reproduction](../runs/old-reproductions-at-version-13.md) on starved cores. It failed in two runs of four.

**How it showed.** The file nodes of two racks were away for longer than repair waits, so it made all three copies in the third rack. They came back, and the third rack then failed.
Every file had a copy on a live node, but 80 shards stayed offline for 88 s. Nothing was lost. The program calls that "not staged", since it looks for deleted copies.
It said so [at version 9](../runs/testers-at-version-9.md) too, where nobody looked for the cause.

**Cause.** The returned copies were [strays](unlisted-copies-were-given-up.md), and readers ask only listed nodes. Repair listed a stray only after it had read it whole, at repair's rate.
That also queued with the copying of files that could already be read. So the outage grew with the data.

**Fix.** When no listed node is alive, a stray is listed at once and unread, as was already done for a lost segment. It is a suspect until repair has read it, so it counts as no copy, and nothing is deleted for its sake. Readers check what they read.
Such listings have a line of their own, before all copies.

| option | verdict |
|---|---|
| A higher priority for reading strays | Not built. The outage would still grow with the data |
| Readers ask strays too | Not built. Strays are known only in the leader's memory, and lookups would need a new field |
| **List it first, and read it later** | Chosen. The mechanism was there |

**Test.** `UnlistedCopiesTest.theyAreReadWithoutWaitingForRepairOnceAllThatAreListedHaveFailed` has 80 files of 1 MB, and repair at 1 MB a second. The last was listed on a live node after 79 s without the fix, and within 10 s with it.
My first draft allowed 5 s, and failed with the fix too. I had left out the 3 s for which repair begins nothing after a death.

**What is left.** One stray of each segment is listed so. If that one is short or rotten, the next still waits for repair. Listings keep to repair's 2,000 commands a second, so a million such files would take eight minutes.
