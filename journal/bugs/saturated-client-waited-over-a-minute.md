# A client on a saturated machine kept requests waiting for over a minute

Status: open, with no test. It has not been made to repeat on one machine.

Found by: [the run at 600 servers](../runs/six-hundred-servers-with-clients.md#600-servers-after) at `4a289b2e`, with the seed 9331.

**How it showed.** Forty processes each had twelve clients and sent 25,000 writes a second. Two ran on machines with under one idle core of eight. One of those had filled the tunnel that carried its traffic, and the other lost over half of its processors to its host.
Both kept nearly their full rate, with about 30,000 requests unanswered. But some of their rows went unanswered for 60 to 70 s, beginning before any fault. The drill listed no such wait for the other 38, and no lost write.
In the whole run only 4,081 requests were refused because a client was given more than it could send.

**What is known of the cause.** Six puts to different shards, which were due over nine seconds, were answered within a millisecond of each other. So they probably waited for one connection, or for one thread.

| guess | for | against |
|---|---|---|
| One connection lost packets again and again, and TCP backed off | The common end, and the full tunnel | No socket was looked at |
| The client no longer replaces such a connection, since [a slow link is not taken for a cut](../decisions/client-at-600-servers.md) | That rule is new in this build, and has only unit tests | The earlier build's run never got as far as this check, so there is nothing to compare with |
| The drill's own sender fell behind, since waits count from when a request was due | [It has before](../runs/separate-machines-at-version-8.md#600-servers) | A late sender would hardly have its answers in one millisecond |

**Tried.** Nothing yet. The history of requests went with the machines. The next step is one process against 600 addresses, behind a link that drops packets once it is full.
