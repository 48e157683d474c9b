# A writer vouched for a wrong wall clock

Id: GU2. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** One machine of three had its wall clock an hour ahead. One write claimed that an hour had passed since its client saw the present time. That server then stamped everybody's puts an hour ahead.

**Cause.** [The carried time](../decisions/carried-time.md) of one client was enough for a server to stamp by its own wall clock. The coordinator asks for a majority of wall clocks as well, and the server did not.

**Fix.** Such a write now waits while the server asks its witnesses, the coordinators and some file nodes for their wall clocks. The wall clock gives stamps only if most of the machines that answered share it. Any clock that is later heard to differ voids the count, until the next such write.

| option | verdict |
|---|---|
| Use the wall clock for that client's own request only | Not built. After a true suspension, other writers' cells would be stamped in the past and expire early |
| Go by the clocks that the server has heard lately | Not built. It usually hears just one other machine, which may be wrong too |
| **Ask all, and count** | Taken |

The server still tells the coordinator of the client's word. So if most wall clocks jump together, a writer can have them followed at once and not after a minute. No timestamp is promised then, and a true suspension looks just the same.

**Test.** `FalseClocksTest.aWriterCannotVouchForAWallClockThatMostMachinesBelie` was seen to fail in each of its three forms.

**Cost.** The write that vouches waits for a round trip, or 100 ms if a machine is silent.
