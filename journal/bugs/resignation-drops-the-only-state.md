# A coordinator resigns with the only copy of the state

Id: OT16. Status: open.

Found by: an independent test of the operator's tools, on real processes.

**How it showed.** The three file nodes with the start of the procedure log went for good, which is past the fault model. Before storage had stopped waiting for them, the only server was down for 15 s. The only coordinator resigned and never became active again, in both runs. With the server left up, every row was read.

**Cause.** `IsolationCheck` makes a coordinator resign whether or not its log can be read. It then drops its ledger and replays from storage. [`LogRescue`](lost-procedure-log-went-unnoticed.md) acts only once storage calls the log lost.

**Attempt.** The process kept the ledger with which it resigned until it had read the log that far, and stored it as a snapshot if a read failed before any successor had claimed. It was held back: nothing showed that it cures the bug, there was no time for an independent test, and it touches every resignation. Two ledgers would be in the heap, and any passing failure of a read would store a snapshot from memory.

**Test.** None. A simulation that killed the standby, the holders of the segment in use and then all servers for 20 s passed with and without the change, so it does not show the bug. Why is not known.
