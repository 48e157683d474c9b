# The web console

## The problem

An operator who is woken at night should see in ten seconds what died, what is coming back, and what is blocked by what. `refloat status` lists
every node, which at 600 servers answers none of the three, and it says nothing of what happened five minutes ago. So the first page begins with one sentence, and then has
one column for each question. Every state has a shape and a word as well as a colour.

The console must also stay out of the way. It is opened exactly when the coordinator is busiest, and the coordinator that serves it may stand in the rack that is lost.

## Where it gets its data

| option | why, or why not |
|---|---|
| Read the state inside the active coordinator | The least code. But a standby could only redirect, to an address that may be dead, and nothing could be shown while no coordinator is active |
| Read a standby's own copy of the state | It would cost the active one nothing. But load, suspicion and the queues for locks exist only in the active one |
| **Call the active coordinator, like any client** | Chosen. Every coordinator serves the same console, and a takeover needs no code. The catalog is asked directly, so the page can say that it has no leader, which is the usual reason why no coordinator answers |

If the coordinator that serves a page is lost, the page must go elsewhere, but nothing listed the coordinators. A standby already keeps a call open to the active one, so
that call now carries its name and address. The page remembers them, tries each when its own is silent, and moves to the first that answers.

The chart of offline shards has to be kept while nobody looks. A sample each second would miss a recovery of 0.3 s, so the core counts whenever a server dies, and on its
next tick after any shard has changed. It keeps the peak of each interval, in three rings of 600 points. That history is lost in a takeover, and the page then draws what it can
from the records of recoveries and [silences](../bugs/operators-were-told-that-all-was-well.md), which are durable. Writing it to the procedure log would have added records to every recovery.

## The front end

It is plain JavaScript modules and CSS, which the browser gets as they are in the repository. A framework would have brought Node.js into every build, or a copied library into the
repository, for one thing that we need: updating a page without losing what is being typed. That is `patch` in `dom.js`, of thirty lines. Each update renders the whole page from the address and the latest answers,
which takes about 30 ms for 600 servers. To lay the sources out, run `npx prettier --write 'src/main/resources/**/*.{js,css}'` in `console/`.

The page asks each second, and stops while its tab is hidden. Pushed events would be up to a second quicker, but would need a buffer for each slow browser, and a heartbeat
to tell silence from calm. With polling, an answer that does not come is the signal.

The tests drive Chromium through a dozen WebDriver commands, with the JDK's HTTP client. Selenium and Playwright each bring tens of megabytes and a downloader of browsers.

## What it costs

Until the first request none of the console's classes is loaded, which `jcmd PID VM.class_hierarchy` shows. The first page then takes 66 ms, and the first answer as long again.

Long lists are read in pages of 250 operations or 4,000 shards, so that the core does its own work between them. Searching, and working out who blocks whom, is done on the console's threads.
All viewers share each answer for half a second, or for 100 ms for each call that it took. So 10,000 queued operations are read once in four seconds, and their list can be that old, or fourteen seconds during a recovery.

We measured it at 600 servers and 240,000 shards, with 10,000 operations queued. One eight-core virtual machine ran the coordinators, the file service, the stand-in
servers and the viewers, and was saturated during the recovery. Each viewer asks each second for everything that the four most costly pages need. The runs alternated.

    ./refloat drill fleet --queued 10000 --viewers 10 --operate 1s --snapshots 0 --json

| | nobody looks | ten viewers |
|---|---|---|
| first version: from detection until every orphan was reassigned, s | 1.15, 1.77, 1.35, 1.53 | 1.63, 1.70, 1.82, 1.43 |
| first version: until all clients knew, s | 2.13, 2.27, 2.58, 2.45 | 2.74, 2.83, 2.96, 2.77 |
| now: until every orphan was reassigned, s | 1.62, 1.77, 2.28, 1.36, 1.61 | 1.14, 1.73, 1.83, 2.36, 1.55 |
| now: until all clients knew, s | 2.19, 2.88, 3.65, 1.99, 2.89 | 2.12, 3.06, 2.86, 3.14, 2.85 |
| now: the core's processor time in the first 5 s of looking, s | 1.08, 1.11, 1.04, 0.99, 1.01 | 1.40, 1.55, 1.49, 1.24, 1.32 |
| now: the longest wait of any query in those seconds, ms | 66, 102, 90, 112, 153 | 161, 333, 232, 283, 131 |
| now: the overview's answer, median and worst, ms | | 22 to 115, and 450 to 800 |
| now: the operations' answer, median and worst, ms | | 27 to 53, and 1,000 to 3,900 |

The first version did lengthen the recovery, by about 0.4 s. So each answer is now encoded once for all viewers, and a long list is not read again while any server is suspect or being recovered,
for ten seconds at most. Since then we can see no difference, but these runs vary by more than the old difference, so a small one may remain. Looking is not free: while its code is cold it takes 5 to 9% of the core, and about half a processor in all.
The worst answer is probably the first reading of the 10,000 operations, in forty calls that each wait for the log.

With real servers (`drill rack-loss --shape small --log-mb 64 --writes-per-s 5000`) and the first version, the blackout was 1.47, 0.92, 1.14 and 1.38 s with nobody looking,
and 1.15, 1.47, 1.23 and 1.45 s with three viewers on each coordinator. At 240,000 shards Chromium showed the overview, the operations and the shards 0.5 to 0.6 s after it was sent there.

## Security

A browser shows its certificate, and reaches loopback, for whatever page asks. So the certificate says who the operator is, but not that the operator wanted this.

| attack | defence |
|---|---|
| A foreign page posts a cancel | A cancel needs a header that no foreign page can send without a preflight, which is never granted. Its `Origin` must be ours, and so must `Sec-Fetch-Site` |
| A foreign name is made to point at the coordinator (DNS rebinding) | Without TLS, `Host` must be an IP address, `localhost` or the advertised name. With TLS the browser checks the name |
| The console is put into a frame, under something else to click | `frame-ancestors 'none'` |
| A row key contains markup | Strings only ever become text nodes. The policy also requires Trusted Types and allows none, so `innerHTML` would throw |
| A client claims to be a standby, to lure the page elsewhere | Only a node's certificate is believed about that, and about who cancels |

The console calls the coordinator with the node's certificate, so it checks roles itself. Each path names the call that it stands for, and takes its role from the one `AccessPolicy`.
We took out the defences against forgery, rebinding and framing one at a time, and each time the attack in `ConsoleInBrowserTest` succeeded.
The policy lets the page connect to any address, because it must be able to try coordinators that started after it was loaded.

## What went wrong

- **The headline was false.** With every server killed it said "125 of 125 shards are offline: rack-1 is lost", because only that rack had two servers. No assertion caught it; looking at the
  test's screenshots did. A rack is now lost only when all its nodes are, and other deaths are counted beside it. The next screenshot blamed the catalog when it was the console that could not be reached.
- **The fleet drill could no longer finish,** with or without viewers. An earlier cure for a hostile client let eight listings through for each append, and refused the thousand and first. While all servers
  restarted, the drill's 200 listings a second, of one table each, were enough. What needed a bound was bytes, so listings are now made at once until 2 MB of them wait for the log.
- **It was only ever looked at on a wide screen, with short keys.** On a phone the buttons were off the screen, and keys with a long common prefix were cut to look alike. Keys now wrap, and under 700 pixels each row of a table is a block.
  Cutting out the common prefix would be shorter, but such a key cannot be copied into a command.
- **Limits were rounded and hidden.** An age of 71 h was "2 days", in a tooltip. Limits are now printed as `table list` prints them, an operation shows its deadline, and an alteration says what it changes.
- **Eight threads were too few.** Viewers who waited for one slow list held them all, and the catalog's status, which needs no coordinator, waited 1.9 s behind them.

## What is missing

Catalog members appear by address and in no rack, because the catalog does not know their racks. Tables show no load, and shards cannot be sorted by it. Gateways do not appear, because they do not register anywhere.
None of the coordinator's procedures has children yet, so trees have been drawn only from made-up answers.

## What it shows

Every coordinator serves a web console at `/` on its HTTP port, which is 1000 above its own. `refloat status` prints the address. Any coordinator will do:
a standby shows what the active one says, and names it. If the one that serves your page is lost, the page moves to another by itself, and while it has no
news it turns grey and says how old it is.

| page | shows |
|---|---|
| Overview | one sentence on the cluster's health; what is down, coming back and blocked; shards offline over the last day; every rack, with its servers' load |
| Top | [the heaviest callers, tables and rows](../../docs/operating/monitoring.md#finding-who-is-to-blame), with their latency |
| Recoveries | the last 256, each as a timeline: detection, the fence, and the replay until its last shard served |
| Snapshots | each with its size and age, and buttons to take, clone and restore one |
| Operations | live and ended operations as trees, with search; for each its steps, the chain of lock holders that it waits for, and a button to cancel it |
| Tables, Shards | sizes and load, with the busiest or largest first if you like; shards by table, row key, server, or only those that are offline |

For a local cluster the browser's certificate comes from `tls/admin` in the cluster's folder. A cancelled operation keeps the certificate's name as its reason, and the coordinator logs it.
