# A client with too little processor time buried its own calls

Status: fixed.

Found by: `drill rack-loss --shape tiny --clients 100 --writes-per-s 30000 --seed 2117076870` on four busy cores, where some writes waited 61 s. On three idle cores it failed in both of two runs, when a canary had no answer for 70 s.

## The wrong guess

We suspected that a server never sheds what has waited for a shard or a lost call. But the waits began before any fault, no server shed anything, and each answered within 0.7 s of reading a call.

## Cause

The overloaded party was the client, whose four network threads had a ninth of a core each.

1. Each request left a task for its thread. A task handles all of its queue's mail, so the mail stayed fresh and servers were told of short waits. But the tasks piled up without bound, and a call's flush waited behind them: servers read calls up to 17 s after they were made.
2. After 5 s such a call counts as lost. Its requests were sent again, which added to the thread's work. Nine tenths of the requests that took over 8 s had been through that.
3. Had a server been overloaded too, it would not have noticed, since it did not judge a period in which most requests were retries.

## Fix

| change | the same case on three cores, one run each |
|---|---|
| One wake at a time for a queue | It ran to its end, with waits of up to 32 s and no refusal. A round of a thread's queues still took up to 9 s |
| Also: after three wakes in a row that were 750 ms late, a queue takes only the futures that come within 250 ms of a wake. The rest are refused on their caller's thread, as a server's rations now are | 80,000 were refused in the first 22 s, while the code was cold. No request spent over 26 s in its client, and afterwards the median was 0.5 s. The drill's own sender fell further behind than that |

On four idle cores the case passed both before and after, with longest waits of 14 and 15 s.

A retry after a lost call now counts as offered, and a server excuses a backlog of retries for only 15 s. That part has only its test.

| not built | why |
|---|---|
| Count unread mail as offered, and let the server shed | One slow client would ration every client of its caller |
| Refuse by the age of the mail | A burst from one quick thread has old mail too, and must not fail. A late wake shows that the thread is behind for all of its queues |

Tests: `BusyThreadTest`, and `SheddingTest.soIsOneInWhichMostRequestsAreRetriesOfLostCalls`.

## What is left

While a thread is behind, a call takes up to four of its rounds, so at several times its capacity some are still taken for lost.
