# An independent test of tenants

On real processes with TLS: three racks, two coordinators and a gateway, on four cores that other work shared.

## What broke

[Low priority](../bugs/low-priority-changed-nothing.md), [two commands' effects](../bugs/commands-denied-their-effect.md), [restores and undo under a limit on space](../bugs/restores-counted-on-the-same-space.md), [owners' room](../bugs/one-owner-could-fill-the-coordinator.md) and [a stalled flood](../bugs/stalled-flood-was-let-go.md). No write was lost, and no key was shown to a caller that may not read it.

## What held

- An upgrade from `421a3865`, node by node. Until it was finalized, every change of rules was refused and named the version. Afterwards the old gateway showed in `access status` as `node`, and was refused once grants were enforced. The old command line obeyed grants and pauses.
- Rules outlived the loss of a rack with the active coordinator, and a restart of every node. A server that was stopped during a `revoke` served nothing that had been withdrawn, in the one get that was tried.
- A full pattern refused puts, increments and appends, also in a new table, and took a delete. It had room again after a truncation and its snapshot's deletion.
- `top`, operations, snapshots, `status` and the console's API, as another team and as a monitor.
- About thirty ways to type a rate, size or pattern were understood or clearly refused. `5Mb/s` is taken for bytes.
- The planted `grants-never-withdrawn` is caught in seed 1, and `writes-into-the-reserve` in seed 2. A run of that one from seed 1 had no verdict after 400 s, and was stopped.

| rate, from 8 s on | part of the limit |
|---|---|
| writes at 300 kB/s: the Java client, the gateway, HBase's `put` and its `BufferedMutator` | 0.92, 0.95, 0.94, 1.06 |
| the Java client through that rack's loss | 0.93 |
| scans at 2,000 cells/s: the gateway, and HBase's API | 0.97, 0.96 |

## Not cured, or not tried

- An owner could not run `snapshot export`, and could pass its space by dropping full tables and undropping them all. Both [have since been cured](../bugs/owner-undid-its-way-past-its-space.md).
- Limits on HDFS, the console in a browser, and a server that is cut off from the coordinator alone were not tried.
