# With a lease, a suspended server returns overwritten values

Id: N21. Status: fixed.

Found by: the fix of [K6](suspended-server-reads-stale.md), which made the default lease 0 and left the option.

**How it shows.** With `--lease-ms` over 0, a server's machine is suspended, and its heir takes a new value. The woken server answers a waiting read with the old one.

**Cause.** `ReadLease` went by the monotonic clock, which stood still.

**Fix.** A hypervisor can stop every clock, so a server that asks nobody cannot tell that it slept. `ReadLease` is therefore deleted, and storage confirms every read whatever the option says.
The option is still accepted, and heirs still wait that long. They must anyway for a server of an earlier release.

**Cost.** Whoever had set it loses its gain. Earlier runs with 50 ms had 45,000 to 47,000 rows a second from 64 threads, against 20,000 to 21,000 without, and one get took 0.4 ms against 1.2.

**Test.** `ReadLeaseTest.norDoesOneThatHasALease` was the expected failure. The simulation now suspends servers in runs with a lease too.
