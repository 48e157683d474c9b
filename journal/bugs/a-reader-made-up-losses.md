# A reader made up losses

Id: GU8, NL6. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** After a reader's four calls to `CheckReceipts`, a sound cluster listed 1,024 lost logs and failed `refloat check`. Nothing said who had reported them, and they left no room for a true report.

**Cause.** `ReceiptChecker` recorded any reader's word durably, for operations and for the ends of logs alike.

**Fix.** A report counts as a loss only from a role that could have destroyed the data anyway: a writer for a log, and an admin for an operation. From others it is a *claim*. The caller's own requests fail as before. The coordinator logs its name, and `lost list` shows up to 64 claims for each name, apart from the losses. 
`lost abandon` lets the caller go on. At first `--all` left claims out, so a true reporter's requests went on failing after it; the test below failed for that too. A claim's path includes what was claimed, so accepting a false claim hides no later true loss of the same id.

To ignore such callers was not built, since a reader may be the only witness. Nor was a bound on ids near the counter, since any id just past it would do as well.

**Test.** `LowRolesTest.aReceiptThatItsCallerCouldNotHaveEarnedIsOnlyAClaim` was seen to fail. It has receipts of operations. Those of logs take the same path, and have no test under TLS.

**A third verdict.** At first a claim failed no check, so a true loss that only a reader had seen gave "all is well". Neither of two verdicts is right, since a true report looks just like a false one. `check` now says `in_doubt`, names the claimants and exits with 3.
A script that tests for 0 is told, and one that pages only for 1 cannot be set off by a reader. To count a claim as a violation would have brought the first bug back. `aReadersReportFailsTheCheck` runs the command, and was seen to fail.

**Cost.** Claims are kept in memory. After a takeover one returns only if its client still runs. Without TLS anybody can still make up a loss, as anybody can drop a table.

## A writer could still make up the loss of a log

A reading of this page at `4aec7cd4` listed that as a bug. An independent test of tenants then staged it, with a certificate that had no grant at all. We had argued that a writer could have destroyed the data anyway. But a log has the edits of every table, and grants keep a writer to a few.
So now only an admin's or a node's report is a loss, for logs as for operations. A gateway reports as a node.

`MadeUpLossTest` was seen to fail without the fix. The cost is that a true loss which only a writer saw makes `check` exit with 3 and not 1, and is listed only while that writer runs. Its own requests fail as before.
