# With a lease, a suspended server returns overwritten values

Id: N21. Status: open.

Found by: the fix of [K6](suspended-server-reads-stale.md), which made the default lease 0 and left the option.

**How it shows.** With `--lease-ms` over 0, a server's machine is suspended, and its heir takes a new value. The woken server answers a waiting read with the old one.

**Cause.** `ReadLease` goes by the monotonic clock, which stood still.

**Cures.** A hypervisor can stop every clock, so a server that asks nobody cannot tell that it slept. To ask is what a lease of 0 does. The only other cure is to take the option away.

**Test.** `ReadLeaseTest.norDoesOneThatHasALease` is the expected failure.
