# Grants

## The problem

In a trial as a shared service, one team's certificate read and deleted another's row, and no log recorded it. To snapshot or load its own table a team needed `admin`, which can drop any table.
Behind a gateway every caller was `node`, so fairness and the slow log could not tell them apart either.

## The choices

| question | options | choice |
|---|---|---|
| Are the levels apart, as HBase's are? | A right to write without reading sounds useful. But a condition, an increment by 0 and an append all read, so it would need a rule for each mutation | Each level includes those before it |
| By a table's name or its id? | An id cannot cover a table that is still to be made, and a restore would need new grants | By name, or by the beginning of one. So the snapshots and undo of a name pass to its next owner, which the manual says |
| Where does a server check? | At admission is once for each call. But an item may wait there for a shard that is being opened, whose table is not known yet, and a call may outlast a grant | For each item, where its shard is found, and before the key is compared with the shard's range. That answer alone would let a caller search for split keys |
| Who checks a gateway's callers? | The gateway could, with a copy of the grants. That is a second path to keep right, and a third kind of node that must not be stale | Servers and the coordinator. Each request says for whom it is, and only a node's certificate is believed. A call has one caller, so a gateway batches each caller's requests apart |
| And a gateway that is too old to say? | It would give everybody a node's rights, and the cluster does not know its gateways | A node that does not say for whom it calls needs grants itself, so it shows in `access status` beforehand |
| How are refusals gathered? | With heartbeats they cost something all the time, and a takeover loses them | The coordinator asks the servers when an operator asks it. A server's restart loses its counts |
| How is nobody locked out? | A rule such as "the last grant cannot go" has many cases | Grants do not bind admins, and only admins change them |
| Grants that expire on a server which hears no coordinator? | That would bound a withdrawal by 5 s in every case, and stop all tenants whenever no coordinator is active | They do not. `revoke` waits for the servers, and names those that lag |

Grants are a part of the tenants' rules, which are stored and sent as one value. The port's table of roles is as it was, but for the calls that owners now share with admins.
At the coordinator a second table, `CallRules`, says what each call needs, and a call that is not in it is refused.

## What an owner could have reached

We listed these by reading each call, before the check was written.

| way | what stops it |
|---|---|
| A backup to any folder or bucket, with the servers' rights, or a restore from there | An owner's grant names its place. We first meant to allow any place, as for an admin |
| Another team's backup in a shared place | Only the manifest says whose it is, so the restore asks when it has read that. An owner's operations are marked in their submitter, which needed no new format |
| A snapshot's name that passes to another table while a clone of it waits for its locks | We tried to prove that the order of locks rules that out, and found a case: the owner's own snapshot is rolled back, and a rival of the same name is next in line. So an owner may not name a snapshot for which other operations wait |
| Using up another's token, which may be as plain as `tonight` | Each owner has its own tokens |
| Cancelling another's operation by its id, or attending it so that it commits for a caller who has left | Only its submitter may |
| Adding files to another's bulk load, or choosing its timestamp | The load's table is checked by the server and by the coordinator |
| The next part of another's reply | Its ticket came from `ThreadLocalRandom`, whose next output can be worked out from earlier ones. Tickets are now drawn securely |
| The next page of another table's shard map | A bookmark is good only for its own table |
| A watch of a map that was begun before a withdrawal | It is checked again when it is answered |
| The console, whose answers all viewers share | A caller that may not read every table is shown what a monitor is |

A refusal must be right too. A replaced server or a deposed coordinator may not know of a new grant, and a new coordinator has calls before it has read the state. So a refusal leaves only when the log has vouched for the node that made it.

## What went wrong

- **Every refusal that the coordinator threw at once became `UNAVAILABLE`,** so a gateway asked again until its deadline. We had wrapped the call in a helper that is meant for sending. The direct trials passed, because they looked for the words of the refusal and not for its code. They now demand both.
- **An owner could not create the first table of an HBase namespace,** since the list of namespaces is a table that it may not read. Its grant now decides.

## What it costs

Processor time to make a call's rights and check one item, in a loop on pinned cores, beside 500 other callers' grants. Each figure is the range of three rounds, in nanoseconds.

| caller | at first | now | now, without the optimising compiler |
|---|---|---|---|
| an admin | 18 to 22 | 12 to 20 | 68 to 91 |
| with three patterns | 78 to 91 | 34 to 44 | 163 to 172 |
| with a hundred | 1,152 to 1,327 | 43 to 55 | 149 to 165 |
| through a gateway | 97 to 125 | 63 to 68 | 418 to 430 |
| on a cluster with no grants, where each item is counted | 141 to 148 | 110 to 126 | 548 to 557 |

At first each check went through the caller's patterns. Now its level is remembered for each table, until the grants change.
A batched write with TLS takes the cluster [about 40 µs](security.md#boringssl-or-the-jdk), so the check is 0.1% to 0.3% of the cheapest request. A loop has warm caches, and we did not time whole requests with and without it: runs of those differ by far more.
What a gateway loses by batching each caller apart was not measured.

## What is left

An owner's tables, shards and operations [were bounded later](../bugs/one-owner-could-fill-the-coordinator.md). Schedules of backups are for admins.
A gateway from before version 13 still shows a forbidden table's schema and split keys.

## The exact rules

- A change outlives any restart. The command returns once every server has it, and after 5 s names those that have not. Open scans and connections are then refused too, but an operation that was accepted goes on.
- Grants go by name. Whoever owns a name has the snapshots and undo of every table that had it. A clone, or a restore of a backup, also needs `read` on the table that was copied.
- An owner may fill a tenth of the cluster's room for shards (1,000 a server), families and snapshots. Only an admin can add more. It may have 1,000 operations at once, and after 10,000 in a row submit one a second, or it is told `OVERLOADED`.
- An owner's backups lie in or below its `--backups-in`, and without one it has none. Let only nodes and admins write there.
- Lists of tables and snapshots show a caller what it may read, and that of operations what it has submitted. The console treats it as a monitor, unless it may read `*`. Tables' names, sizes and load are no secret.
- A gateway passes its caller on. One from before cluster version 13 cannot, so it is refused rows.
- Each node logs up to ten different refusals of a caller a minute. `refloat_access_denied_total` counts all, and `refloat_access_ungranted_total` what `enforce` would refuse.

Without TLS, `op list` and `op show` give the name that the caller claimed, marked as unverified.
