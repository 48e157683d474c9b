# A replaced machine came back under its old name

Id: OP1, OP2. Status: fixed.

Found by: an independent test of the operator's work at `67bf8071`.

## How it showed

A machine died, a new one was given its name, and the old one booted again. Behind a partition its catalog member was elected beside the true leader, and the next start forgot 40 flushed files (OP2).
Its coordinator deposed the new machine's and stayed active, though nobody could call it (OP1). Its file node took turns with the new one.

## The cause

Holding a port was taken as proof that no other process has the address. That is true only on one machine.

## The fix

- **Every role but the gateway** calls the address that it advertises before it listens, and does not start if anybody answers. This only spares trouble: it misses a machine that was paused, one that takes its own name for itself, and a rival that is down just then.
- **Catalog members** [number their processes](../decisions/catalog-one-process-for-a-member.md), and a superseded one counts for nothing.
- **A standby coordinator** takes over if callers cannot find the log's writer, and the process at that writer's address, perhaps itself, is a standby. The log's fence had always kept this case safe.
- **The catalog's leader** hears a file node's earlier process again only if that is the one which answers at the address.

## Tests

Three tests of `ReplacedMachineTest`, `UnlistedCoordinatorTest.aReplacedMachineThatBootsAgainDoesNotStayActive` and `AddressCheckTest` were seen to fail without the fix. The fourth of `ReplacedMachineTest` guards the fix itself.

## What it cost

A node whose advertised address drops its own packets starts 3 s later. A member's rejoin has one more round of calls, and takes a second longer while another member is silent.
An old coordinator that passes the first check is still active for a few seconds. A gateway is not checked, since several may stand behind one balancer.
