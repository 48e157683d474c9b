# Metrics, health checks and the configuration file

## The problem

An independent review found that an operator could see almost nothing. There were no metrics, a finished recovery was never logged, and several entries of this journal
end in "we did not establish why".

## How a module records something

| option | why, or why not |
|---|---|
| Micrometer's global registry | The simulation runs a whole cluster in one JVM, so all its nodes would add to the same counters |
| Hand Micrometer's `MeterRegistry` to each part | Every user of the client library would get Micrometer. Its timers read the real clock. Its gauges hold their subject weakly, and ignore a second one of the same name, which is wrong for parts that we throw away and make again |
| **A small interface, `Metrics`, on the `Environment`** | Chosen. Every part has an environment already. Nothing can be read back through it, so no decision can depend on it. Only the module `monitoring` knows Micrometer, and a simulated node's metrics can be asserted in tests |

A name is written in the code exactly as Prometheus shows it, so that a search finds it. No label is a table, a shard or a client. A node exports 100 to 300 series, and stops at 2,000 meters whatever a mistake may do.

A scrape never waits for the coordinator's core, which takes a reading each second instead. Gauges about the whole cluster exist only while their coordinator is active. We first left it to each part to remove
its own, and two parts did not, so a deposed coordinator would have shown its last values for ever. Now the term owns them (`TermMetrics`).

## The HTTP port

It is always the node's port plus 1000. An option for it would have had to travel with each server's registration, and into the coordinator's log, only so that `status` could print it.
Netty serves it on one thread. Netty was loaded already and shares the node's TLS set-up, renewal included, which the JDK's own HTTP server could not.

## What it costs

These are medians of 15 starts, alternating, on a noisy eight-core virtual machine, with `-Xmx512m`. The time is until the node's port accepts a connection, and the memory is resident a second later.
The later columns also hold other work of the same days.

| | before | with metrics | with TLS too |
|---|---|---|---|
| server | 818 ms (589 to 1,158), 165 MB | 965 ms (654 to 1,178), 180 MB | 1,244 ms (758 to 1,607), 192 MB |
| file node | 827 ms (587 to 1,182), 172 MB | 930 ms (728 to 1,302), 184 MB | 1,085 ms (785 to 1,678), 195 MB |

In 319 thread dumps taken during starts, 5% were in Micrometer and 6% in opening jars. The JVM's own meters are bound at the first scrape, and the HTTP port opens after the node's own, so neither delays it.

## Alerts

A page means that clients are hurt, or that one more failure would hurt them. A server that dies and is recovered wakes nobody. A test scrapes a real cluster and fails if a rule, a panel
or the guide names a metric that no node exports. We also ran Prometheus 2.42 against a cluster with TLS, killed a server and two members of the catalog, and saw the expected rules start and every panel's query return data.
The dashboard has not been looked at in Grafana, and the systemd units have only been through `systemd-analyze verify`.

## Who submitted an operation

The cheapest place was the operation's token, which is kept already. But a token must mean the same operation whoever repeats it. So the name is a record of its own in the procedure log, and a trailer of the
snapshot, and older logs and snapshots are still read. The line that is logged when an operation ends is written by another thread, because a slow disk must not stop the coordinator's core.

## The configuration file

A class that mirrors the options would fall behind them. Instead the file is turned into options before they are parsed, and its keys are checked against the commands' own descriptions.
So an option that is added later is a key at once, with the same checks and the same help.

## When a node is ready

A server is ready while it has joined and is not cut off, a file node while the catalog hears it, a catalog member while it knows a leader, a gateway once it has reached a coordinator, and a coordinator once it leads or follows the procedure log. `refloat status --json` shows each node's HTTP address as `http`.
