# One start on older data left it unreadable to both builds

Id: R2, K33. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A build was started on the data of an older one. Its coordinator could not read the old log and stopped. But its catalog had already logged commands that the older build did not know, so there was no way back.

**The cause.** Formats had changed, and nothing recorded which one a cluster had. Each part found out by failing, after others had written.

**The fix.** The folder of every file node and catalog member has a file `format` with one number for the whole cluster (`FolderFormat.CURRENT`). A node reads it before it writes anything, and stops with both numbers
in its message. A used folder without the file is of format 0. A damaged file passes, since one bad disk must not need a human. A store on HDFS has a number of its own, and is refused in the same way.
The manual now says that an upgrade works only within one format.

Four cases of `FolderFormatTest` failed without the fix. The hunt's reproduction `old-data.sh` holds: this build refuses the data of 8b81dd5, and that build still serves it afterwards.

**What it cost.** Folders that were written at 0c425d1a or before are refused, and their data must be copied with `scan --tsv` and `import`. Those older builds do not know the file, so they must not be started on newer data.
`StoredFormatsTest` holds the number beside checksums of what eleven encoders make of their samples, so it fails when one of them changes. It does not see a change that no sample reaches, nor the layout of files of runs.

## Attempts to break it

An independent reviewer read both kinds of node against a power cut at a first start. The file is synced before anything that makes a folder count as used, and a torn one passes, so that leaves no refusal.

**A folder that was being emptied under a running catalog member did.** If `format` and `lock` had gone and a `raft-N` had not, the member took its own files for an older build's, and ended. A member that already belongs to a cluster now
writes the file again when it finds its folder emptied. `LateMountTest.aMemberWhoseFolderIsHalfEmptiedDoesNotTakeTheRestForAnOlderBuilds` failed without that.

A folder that loses just that one file in another way still looks like an older build's. The node refuses it, the cluster goes on without that node, and the error and the manual say how to mend it. That stays: to guess would bring the first fault back.
