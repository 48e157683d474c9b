# A cluster of two racks acknowledges from one

Id: K38. Status: open.

## What a user sees

While one rack of two is silent, writes are stored only in the other. If that one then fails before repair has spread them, they cannot be read until it returns, and they are lost if its disks are. Use three racks or more.

## Why there is no fix

With one rack silent, a cluster of two can either acknowledge from the other or stop. Stopping would keep every shard offline after the loss of one rack, which the brief forbids. Going on still puts each write on two disks or more,
so it survives any crashes, as the brief promises, and the loss of one disk. [The earlier decision](storage-two-racks.md) lists the options.

`BeyondTheModelTest.whatAClusterOfTwoRacksAcknowledgesOutlivesEitherOfThem` shows it, and is expected to fail.
