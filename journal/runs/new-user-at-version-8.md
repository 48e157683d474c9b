# A new user follows the manual at version 8

The question was whether somebody who knows HBase, and has never seen Refloat, can use it and change it from the documents alone.
The reader was a model, with a fresh clone of `1f0dc719` and eleven busy cores of one machine. It read the pages before it ran them, so a person may stumble in more places. No time here is a measurement.

No write was lost, and no answer was wrong. One error message misleads, and is not mended. The other faults were in the manual and the help, and are mended.

## What was tried

| | result |
|---|---|
| `./refloat demo` | It took two minutes with the build, and checked 106,141 writes |
| The README's commands, the first steps with a killed server, `Hello.java` and `Tour.java` | As the pages say |
| Limits, filters, export and import, bulk loads, snapshots, undo, and backups to a folder | They work, but for the examples below |
| The Java fragments on filters, bulk loads, snapshots and callbacks, put into one program | They compile and run |
| `Hello.java` with the shaded client, on Java 25 | It runs, with a warning that the page did not mention |
| Google's Node client through a gateway | It runs once the example is mended |
| `auto`, `drain`, `repair`, `retire`, `check`, `lost list` and `upgrade`, on a healthy cluster | As the pages say |
| The release's archive, on eight loopback addresses with TLS, small heaps, three servers and 1,600 shards | It started at the first try. So did a rack that was drained, stopped and started |
| Roles, a revoked certificate, `--config` with `--check`, `run gateway`, `cluster up --zones 3 --tls`, `bench machine` | As the pages say |
| `drill witness` through a gateway for 10 s, and `drill rolling-restart` | No violation, in 1,352 and 261,309 writes |

## Not mended

With a wrong `ID@`, `refloat status` says that "no coordinator answers", and suggests that TLS is at fault. The coordinators do answer, and `get` prints their reason, with both ids. `status` has since been given that message too.
`StatusCommand.ofRemote` gives only its own guess. The product was frozen, so [the table of such errors](../../docs/operating/deploying.md#errors-about-the-wrong-cluster) got a row instead.

Nodes that run from the source tree show their commit as `unknown`, though `./refloat --version` knows it. Those of a release show it. The manual now says so.

## Mended

| where | what happened |
|---|---|
| Upgrading, restarting, alerts | They said to wait until `refloat status` shows every node as live. On a real cluster it lists no file node, catalog member or missing copy without `--catalog`. An operator could have gone on to the next rack too soon |
| First steps | After the README's commands, `table create metrics` fails, because the table exists |
| Filters | The mask had ten `?`, and the data model's keys have thirteen bytes there. The scan returned nothing |
| Limits | The example dropped a family that it had never created |
| Both exports | They imported into a table `copy` that did not exist |
| Node's example | It had both `require` and a top-level `await`, which Node refuses. It printed `[Object]` for the value. By the library's source, it would also have tried to send metrics to Google, so it was run only with those off |
| `drill witness`, `backup prune`, `auto on` | Each lacked an argument that it needs |
| `/ready` | With TLS, plain `curl` gets an empty reply, and no page had a command that works |
| Deploying | The further archives end in `.tar`, not `.tar.gz`. `prepare` was silent for a minute |
| `--help` | Ten examples of nine commands were wrapped with no backslash, some inside an address. `HelpTest` had parsed them before they were wrapped. It now looks at the printed form too, and failed for those nine before the change |
| `run ROLE --help` | Four examples listened beyond loopback without TLS, which a node refuses |

## Finding three things in the code

The README leads to the tour, whose first table answers all three questions. Every class that the tour names exists.

- **A write becomes durable** in `AppendStream.sync`. The three classes that the tour names lead straight there.
- **A zombie is fenced** in `LiveCopy.revoke`. The classes were right, but the word "zombie" was only in the glossary. That lacked *token*, *witness* and *bequeath*, which those classes use.
- **A cell expires** in `Expiry.hidesByTime`. The tour named `VersionFilter`, whose own comment says that it leaves the present limit on age to its caller. It took a search to find the right class.

## Adding a procedure

The reader added `ReopenShard`, which flushes, closes and opens one shard. It is not kept. It took a record of under 50 lines, and small edits to the files that the guide names, and to no other.
It compiled at the first try, `CrashAtEveryRecordTest` passed with its two new cases, and `refloat shard reopen` worked on a local cluster. It used version 8, so the steps for adding a version were not followed.
With its undos replaced by `Step::done`, the case `CANCEL` failed: "disturbed after record 3, with crashes []: it never settled".

The guide did not say how to choose a tag, what the harness checks by itself, or how a failure reads. Its command ran the whole class, which took nearly four minutes. All four are mended.

## Not tried

- HDFS, S3, systemd, Prometheus and Grafana themselves, and the console in a browser. Its first page answers 200.
- `FromHBase.java`, `bigtable-hbase`, the fragment for Google's Java client, and any client on Java 17. That fragment now turns metrics off as `SecureGatewayTest` does.
- `./dev client` itself: the same jars were built, but not installed.
- An upgrade from an older build, resizing the catalog, renewing certificates, and giving up data that was really lost.
- `./dev test`, and the drills `chaos`, `failover` and `capacity`.
