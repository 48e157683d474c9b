# An empty spare on two absent nodes blocks the fence

Id: ST4. Status: open.

Found by: an independent test of the file service at `67bf8071`.

## How it shows

Two of eight file nodes stay down after a power cut. They have none of a log's entries, but share one of its spares. The log is not fenced, and is called lost.
`UnusedSparesTest.aLogIsFencedThoughTwoNodesOfAnEmptySpareStayDown` shows it.

## The cause

A writer enters a widely spread spare without telling anybody. The one copy that answers is empty, but may be on an old disk.

## Cures, none of which has been built

- To seal it as empty if no length is on record would lose the first quarter of a second in a segment to one old disk.
- To register every spare as unused would make every move wait for the catalog.
- Each spare could name three other nodes. Before its first acknowledgement there, the writer would have two of them, or the catalog, keep the length. One empty copy and two of those nodes would then prove that nothing was acknowledged.
  This seems right. It costs a sync at each move, and needs a change of `segment.pml` first.
