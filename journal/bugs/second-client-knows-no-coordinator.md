# A connection of HBase's API makes a second client that has learned nothing

Ids: PB3. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

A program set `hbase.client.operation.timeout` to 30 s, and went on writing while every coordinator in its list was replaced. Its puts and gets worked. Its first scan failed after 60 s, and so did the next.

## Cause

A scan's timeout of 60 s is longer than the connection's, so `ClusterLink.clientThatWaits` makes a second client on first use. That starts from the setting's text, with none of the first one's addresses, maps or cluster id. By reading, any table or mutator with a longer timeout than its connection's does the same.

## A cure, not yet tried

Use one client, whose handles of tables have their own timeouts.

Test: `SilentClusterTest` finds the second client, and is expected to fail. It replaces no coordinator.
