# Mutual TLS, and roles from certificates

## The problem

Whoever reached a port could read every row, drop a table, or fence a server's log. We wanted every port closed to strangers, clients kept away from
shared storage, and a record of who did what. It had to cost a recovery little, and must not add a service that could be down when a rack is.

## The choices

**Who is calling.** Passwords or tokens need a store of users, which every file node would have to reach, and would still need TLS around them. A certificate
carries its holder's name and role (`CN=alice, OU=refloat-admin`), and any node can check it alone. The price is that one certificate can be revoked only by [a list on every machine](../bugs/one-certificate-cannot-be-revoked.md).
The role has a prefix because a company's own authority may well have issued `OU=admin` to somebody already. We added a fifth role, `monitor`, when we saw that
Prometheus would otherwise hold a certificate that can read all rows.

**Who may call what.** One table, `AccessPolicy`, lists the methods that clients may call. Anything else is for nodes only, so a method that is added and forgotten is closed to clients.
One interceptor applies it to the whole port, before a request is parsed. The test has its own idea of each method's role, so a slip in either shows.

**Which node has answered.** The usual check compares the certificate with the address that was called. That would need a certificate for each machine, and new ones when addresses change.
It would protect nothing, because any node may read and write all data anyway. So every node's certificate carries the name `refloat-node`, clients' do not, and callers
check for that name. This is the TLS library's ordinary check, so we wrote no trust manager. It also let [the relay](relay.md) tunnel connections without knowing of TLS.

**Whose credentials.** Some thirty places make a network, most of them in drills. Handing credentials to each would leave one forgotten. A process has one identity,
so `new GrpcNetwork()` takes the process's, and a program that needs two gives them explicitly.

**Renewal.** Restarting a server costs a recovery, so a node looks at its files every 5 s and uses new ones for new connections. It first checks that key, certificate and authority
fit each other, since the three files are not replaced at one instant.

## BoringSSL or the JDK

Netty can use either, so we ran both. Each row is three runs, alternating, on an eight-core machine that ran all nodes and the load. Drills with `--tls` put TLS on every connection.
`-Dio.netty.handler.ssl.noOpenSsl=true`, in `REFLOAT_JAVA_OPTS` and `--jvm-option`, chooses the JDK.

    ./refloat drill rack-loss --shape small --log-mb 64 --writes-per-s 5000 --observe 5s [--tls]
    ./refloat drill steady --shape tiny --only batched,single,latency --measure 5s [--tls]
    ./refloat drill steady --shape tiny --only batched --warm-up 30s --measure 8s --jvm-option=-XX:TieredStopAtLevel=4 [--tls]

| | no TLS | BoringSSL | JDK |
|---|---|---|---|
| blackout from detection, s | 0.60, 0.59, 0.61 | 0.78, 1.20, 1.07 | 1.60, failed, failed |
| bystanders' p99, ms | 181, 175, 210 | 247, 292, 301 | 816, failed, failed |
| batched writes a second, thousands | 143, 153, 103 | 146, 131, 141 | 29, 44, 28 |
| single writes for each processor second | 1,887, 1,628, 2,046 | 1,333, 1,854, 1,043 | 672, 1,121, 1,339 |
| p99 of a write, ms | 23, 14, 11 | 14, 39, 60 | 64, 36, 21 |
| with the optimising compiler: batched writes a second, thousands | 124, 149, 147 | 110, 100, 144 | 117, 140, 128 |
| the same, for each processor second, thousands | 23.7, 29.4, 27.8 | 22.6, 21.3, 25.6 | 21.8, 25.6, 22.1 |

Our first reading was that the JDK's TLS is four times slower. That was wrong. A crowded local cluster runs without the optimising compiler, and only with that compiler is the JDK's
cipher fast. With it, and once warm, the two cannot be told apart. But in the two failed runs the JDK's TLS starved a healthy server into being evicted before any fault,
and a recovery is just when cold code runs. So nodes ship with BoringSSL, and warn if it does not load. The client library does not bring it along.

TLS therefore added 0.2 to 0.6 s to the blackout, spread over every phase, on a machine with 8 cores for 12 servers. It cost batched writes between nothing and a fifth of their processor time,
and single writes about a quarter. The runs differ from each other by nearly as much. We have not measured it on separate machines, where handshakes would also cost round trips.

With `--tls`, two runs of `drill chaos --minutes 2`, four cases of `drill failover`, and `zombie`, `coordinator-restart`, `storage` and a small `fleet` passed. One run of `drill overload --tls` on that machine did not:
its goodput was 67% of the capacity, where 80% is required (seed 749009951). We have no run without TLS on the same machine to set beside it.

## What went wrong

- **Every command became 250 ms slower,** with or without TLS. Bouncy Castle, which makes the certificates, comes in signed jars. One class that mentioned it was in the start-up cache,
  so the JVM linked that class at every start and verified 8 MB of signatures. `-Xlog:class+load` showed it. All use of the library is now in one class that the rehearsal never loads.
- **A node with TLS spent some 300 ms hashing an empty password.** Netty puts the key into a PKCS #12 store in memory, once for each of three contexts. Thread dumps during the start showed it.
  The older kind of store does no such work.
- **`drill hostile --tls` at first attacked nothing** with its raw frames, since they never got past the handshake. They now go through TLS.

## Details of renewing and revoking

A connection ends when the certificate of either end expires, and the node has the caller connect again shortly before. A line of `revoked.txt` may also be `CN=alice` or `alice (admin)`, and end with a `# comment`. A running client takes the list up within 5 s as well. With any other line, `--check` fails and no process starts. A running one logs that line, applies the others, and lets nobody back in until it is mended. The list and the certificate are taken up apart, so trouble with one does not hold up the other. The `part` of `refloat_credentials_trouble` says which it is.
