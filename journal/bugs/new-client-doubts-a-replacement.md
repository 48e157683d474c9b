# A new client does not believe a coordinator that no running server lists

Ids: OR5. Status: open.

Found by: an independent test of replacing machines at `4aec7cd4`.

## How it showed

Coordinator 4 replaced 1, and every machine and client got the list 4, 2. Then 2 died. Number 4 was active and all shards served, but `refloat get` failed with "may have the wrong storage, since no server has reported to it". It worked with 4 alone in its list, or after the servers had been restarted.

## Cause

With half of its list down, `ClusterChoice.objectionTo` wants a coordinator that servers list. `ActiveCoordinator.question` claims that only for the addresses that the server was started with, and the manual restarts none.

## A cure, not yet tried

Let a server also vouch for a coordinator that one of its listed ones has named.

Test: `ReplacedCoordinatorTest` shows the refusal in the simulation. It is expected to fail.
