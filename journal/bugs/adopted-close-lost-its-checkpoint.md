# An adopted close had lost its checkpoint

Status: fixed, before any release had it. Found by a tester, from a doubt in the builder's notes.

**How it showed.** One server closed several shards with [one checkpoint](../decisions/closing-checkpoints.md), and then [both procedure logs went back in time](undone-move-left-its-shard-offline.md).
One shard's new owner was heard half a second late, and died before it had flushed. That shard never opened again: `there is no file ahead/…/1`. Its last acknowledged writes were in no other place.

**Cause.** All of a file's shards are recorded together, so that none can free it before the last refers to it. But `LostAssignments` keeps lost closes back, and adopts each with its shard's next open.
The other shards were adopted first, and their repeated flushes made the file garbage. The late shard then referred to it again, which did not take it off that list.

| option | verdict |
|---|---|
| Adopt all closes of a file with the first | A shard whose later open is never adopted would serve again with older rows. That is why closes are kept back |
| A record that holds the file for those that wait | A new stored form, for closes that only this term's memory knows anyway |
| **The collector spares the files of closes that are kept back, and an adoption takes its file off the list** | Chosen. A server repeats all of a file's closes in one call, so they are known before any can free it |

**Test.** `UndoneClosesTest.theLateShardKeepsEveryWrite` was seen to fail in both cases.

## A second takeover

We suspected that a second takeover, before the late owner is heard, would delete the file after all. It did, at all six timings that were staged. But sparing the file was not enough: there were four causes. With any one cure taken out, `UndoneClosesTest` fails.

| cause | without its cure | cure |
|---|---|---|
| The closer forgot its close as soon as it had repeated it, though only that term's memory held it. That is as true of a handover | The shard stays offline | The reply to a heartbeat lists the epochs that are kept back, and the server keeps their reports for a successor |
| The new collector ran before the closer had repeated anything | The file is deleted | A heartbeat says whether its server still owes reports. Until it does not, its closing checkpoints are spared |
| An open counted as lost only if its epoch was past the last one given out. The first term had adopted later ones | The shard stays offline | An open is also lost if the state has an earlier epoch for its rows |
| Our own first cure. If the late owner had died in the first term, the second heard a close and no open, and would record it | The shard serves without its last writes, and nobody has given them up | The closer says that its closes were kept back before. They then wait for `lost abandon`, as they would have in the first term |

Two more changes come from reading, and have no test. A server begins its repeats again if a takeover interrupts them, since an open would wait for a close that only the last coordinator had heard. And a close with edits replaces one without, whichever comes first.

| option | verdict |
|---|---|
| Spare closing checkpoints for 10 s after each takeover | Not built. A closer can be later than that and still live |
| Record a lost close at once, and keep its shard from being assigned | Not built. It needs a new stored form |
| Keep every repeated report while anything is being mended | Not built. A close that is never adopted would keep them all for the rest of the term |

## Two more ways around the first fix

- **The sweep took a late owner's flush.** A later epoch had been adopted, so the lost one seemed to be over, and its file a stray: `there is no file sorted/5/1`. That was a loss of flushed writes, and needed no closing checkpoint. A sweep now waits while a living server owes reports, or anything is being mended.
- **The closer died before the late owner was heard.** Its close was forgotten, and the file deleted. The open was then adopted with the same edits in the dead server's log, but its server went on reading the file, and refused requests. A close is now remembered until its edits are flushed.

Both tests were seen to fail.

## The second child of a split

An [independent test](../runs/independent-test-of-the-last-fixes.md) drew moves, splits, merges and takeovers at random, and lost acknowledged writes in three seeds of 301. No server had to die.

The first term had adopted a later epoch, so the second knew a lost open only by the earlier epoch under it. The first child's open made it repeat the split. The second child then had no epoch at all, so its open passed for an old one, and it was opened afresh without its writes.

| option | verdict |
|---|---|
| Take any open over a new shard for lost | Not built. An ordinary takeover hears of a parent's open while its children are new |
| Take every epoch after a lost one for lost | Not built. The second child may be heard first |
| **Remember the parents of each split or merge that is repeated, and compare with their epochs** | Chosen. It does nothing unless a record is lost |

`UndoneClosesTest.bothChildrenOfALateOwnersSplitKeepTheirWritesAcrossASecondTakeover` was seen to fail, and all three seeds pass.

## A compaction that was refused

The same test found this in one seed of 653. A compaction ended just after its shard had closed, and its report was refused. The server repeated it all the same, and the successor recorded it, since its log had lost the close.
The next owner's open then never had the shard's fingerprint. The shard was refused and listed, though no server had died.

The cure is to repeat only the changes that were recorded. The coordinator cannot sort them out, since a compaction may also be recorded after its server has noted the close. With the cure the seed passes. `FileReportsTest` fails without it.

**What is left,** by reading. If the log has a shard's close and not its next open, and a first term adopts a later epoch, a second term may assign that shard before it hears the late owner. The loss is then listed, as K34 says.
