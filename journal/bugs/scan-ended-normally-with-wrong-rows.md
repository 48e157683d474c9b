# A scan ended normally with rows missing, repeated or out of order

Id: CL2 (N15), CL4, CL5, DA1, RC4. Status: fixed.

Found by: an independent test of the Java client at `67bf8071`, and tests of data and of the record of requests (DA1, RC4).

| id | how it showed | cause | fix |
|---|---|---|---|
| CL4 | A loop that ran out of heap ended normally, with half of the rows | The page was decoded in a callback whose future was dropped | It is decoded on the reader's thread, and kept until that has succeeded. `advance` changes the scanner only after its last allocation |
| CL2 | After a timed or interrupted `get`, or `orTimeout` on a later stage, 10,000 rows were skipped | A future that had completed counted as taken | `OfferedPage` sees every wait on the future and on its later stages, and whether the rows were read |
| CL5 | `limit` and `skip` gave wrong rows on a parallel stream | The default spliterator has no order | It is `ORDERED` |
| DA1, RC4 | A scan in pieces gave the start of a row twice | A closing shard told a later piece that its row had changed, and the scanner began the row again | A scanner in pieces asks again from its cut. The shard now refuses such a piece, so that it goes to the next owner |

**Options for CL2.** To have the caller pass each page's position back is exact, but leaves today's programs wrong. To count a page as taken once its rows are read would repeat pages for a program that collects them unread.
To note only a failed `get` misses later stages. Together the last two leave one doubtful case: a later stage has read the rows, and its result was given up. There the scanner fails with `ABORTED` until that result is fetched.

**The linter.** Error Prone now refuses a dropped future in the client, whose chains end in `Callbacks.whenDone`. The other modules have over 170 such places, and do not have the check yet.

**What is left.** A stage that the JDK makes from several futures, as `allOf` does, is not seen. A wait that is given up there needs a `cancel` of the page before it arrives.

**Tests.** Seven in `ScannerTest`, from `aPageForWhichAWaitTimedOutComesAgain` on. All failed without the fix, but for `butNotOneThatItsCallerWaitedForAgain`, which guards against repeats.

**Cost.** One more list and set for each page of `nextPageAsync`. Against a server of `67bf8071`, a piece is asked for again without a pause for as long as the shard closes.
