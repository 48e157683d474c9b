# What a node believes on a caller's word

**The problem.** Roles decide which methods a caller may use. An independent test at `67bf8071` found that they held, and that the lowest roles could still [delete cells](../bugs/false-clock-readings-deleted-cells.md), stop expiry and make up losses, by what they said in those methods.

**The rule.** A node bounds each such number by what it knows itself, before any arithmetic. The number may affect other callers only as far as that role could by honest means.

| option | verdict |
|---|---|
| Believe no client | Not built. Clients are the only second clock of a lone machine, and the only witnesses of disks that went back in time |
| Sign all that a client is to bring back | Only for scan positions. Released clients would not return a signed receipt, and its key would have to outlast the very loss that it proves |
| **Bound each field, and weigh it by the role** | Taken. Without TLS every caller has every role |

## The fields

A new field of this kind needs a row here.

| field | least role | bound | effect on others |
|---|---|---|---|
| `CompareRequest.monotonic_micros`, `wall_micros` | `read-only`, heeded from `read-write` | Within 2^60. A gain is at most the time since another machine had a say | Cells of a lone node stop ageing |
| `CompareRequest.last` | the same | Between 0 and the node's present reading | The same |
| `CompareRequest.client`, `machine`, and `WriteRequest.machine` | the same | 100,000 clocks of each kind are kept | The same |
| A gateway's header `bigtable-client-attempt-epoch-usec` | `monitor`, passed on from `read-write` | As `wall_micros` | The same |
| `WriteRequest.time_seen_micros`, `since_seen_micros` | `read-write` | Must be recent, and match the server's wall clock | Stamps follow a wall clock [that most machines share](../bugs/a-writer-vouched-for-a-wrong-wall-clock.md) |
| `WriteRequest.wall_micros`, `Change.author_ahead_micros` | `read-write` | As a clock, within 2^60 | As above, and the shard notes how far its writer is behind (`WriterLag`) |
| `WriteRequest.sent_at`, and each `timeout_millis` and `wait_millis` | that of the call | Waits have a limit | None |
| `Put.timestamp_micros` | `read-write` | Not negative | That of any write |
| `WriteRequest.client_id`, `finished_below`, `Change.number`, `stamp` | `read-write` | Ids are random, and stamps have a limit | Others' outcomes can be forgotten early, [which is open](../bugs/poisoned-stamps-stopped-other-clients.md) |
| `RowPosition.epoch`, `counter`, `micros`, `schema` | `read-only` | [Sealed](../bugs/a-forged-position-showed-deleted-values.md) | None |
| The rest of a `RowPosition`, `family_set`, a reply's `ticket`, and the cursors of listings | that of the call | Tickets are random | None |
| `CheckReceiptsRequest.seen_ends` | `read-only` | Only of logs that were fenced | A listed loss from `read-write` up, and otherwise [a claim](../bugs/a-reader-made-up-losses.md) |
| `CheckReceiptsRequest.operations` | `read-only` | 1,024 in a call | A listed loss from `admin` up, and otherwise a claim |
| `fences_known`, and `WatchMapRequest.known_table_id`, `known_version`, `hint_number` | `read-only` | One that never was gets the shared whole map, or no news | None |
| `Bookmark.ticket`, `page`, `download` | `read-only` | Must name news that is kept | It can end another's turn at a download, which only lets one more begin |
| `LocateRequest.known_generation`, `missed_generation` | `monitor` | The second must be the present one | A standby relieves a coordinator that no server has reported to |
| `LocateRequest.standby` | heeded from `node` | 15 are kept | It is listed |
