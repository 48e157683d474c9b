# Counting a request before it is parsed

## The problem

A server of 256 MB still ran out of heap in the hostile drill's `wide-selections`, where each request names half a million columns in 6 MB. The seeds that had failed passed six times of six on another machine.
Repeating only the attacks around it, three drills at once, gave two deaths in nine runs:

    ./refloat drill hostile --each 5s --only large-writes,many-mutations,many-items,wide-selections,many-items,wide-selections

Both heap dumps showed the same. There were 1,048,576 columns as a shard takes them, which is two admitted requests, and about 1,500,000 as protobuf makes them, which is those two and most of a third. There were two causes.

- A request took about 100 MB, and was admitted as a quarter of the budget, 13 MB, so that a large call need not wait for an idle server. Nothing limited how many did so.
- The third had not been admitted at all. It was being parsed, on a network thread, in order to be refused.

## What we chose

| option | why not, or why |
|---|---|
| Lower the limits on a request until the worst fits | They are the same for every heap, and the largest change alone takes 80 MB. A few at once would still be too many. |
| Count every call in full against the budget | A large call then gets in only when the server is idle, and shuts all others out while it runs. |
| **Measure on the wire, and keep room for exactly one large request** | Nothing becomes an object before there is memory for it. |

`RequestShape` reads a request once without making objects, and estimates its heap. One that could never fit is refused with a clear error. The limit is a tenth of the heap, but never less than the largest change takes,
and the client library fills no batch beyond that. Otherwise `RequestMemory` must have room, and a server's scheduler too, or the caller is told to try again. A short request is not read twice: it reserves the worst that its
length allows. The scheduler lets one call at a time take more than the budget has room for. A heap under 1 GB plans with up to 64 MB less, to keep that slack.

This applies to every method, also those that nodes call. Requests of under 1 KB are exempt, so that a flood cannot keep heartbeats out. Compressed requests are refused, since no client of ours sends any and their size is known only by unpacking them.

## What a new attack found

With the limit in place, the old attack is simply refused, and proves little. So `mixed-extremes` sends every extreme kind at once, in sizes drawn at random, of which some are just small enough. It found three more faults.

- **A call's first turn could still last for minutes.** A batch of 100,000 gets each copied 10 MB, and was then refused for wanting five versions. The refusal dropped the result, and with it the count of work done. The call kept the
  memory for large reads, and another table's scans failed for over 70 s. This is the fault that we had cured for gets that must wait, by another road. Now all that is copied counts, whatever becomes of it, and the turn also looks at whether its caller is still there.
- **A refused request was still sent to its end.** gRPC does that when the refusal comes after the caller has finished writing. The retries queued behind it, the attackers' own process reached 12 GB, and 5 of 1,500 large writes got through in 20 s.
  An honest client would have met the same. The caller now resets such a call, and 43 got through.
- **A server ran out of memory outside its heap, and gave up its shards.** That happened in four of ten runs. The network keeps a copy of each append for each of three file nodes, and again when the log hops to others,
  beside what is arriving and what flushes are sending. Each of these has a bound, and none depends on the heap, but the JVM by default allows only as much as the heap. The limit is now set apart from it.
  That is no cure, and `drill hostile` should not have been given more after it failed. It again allows only as much as the heap, 256 MB, and these buffers were later [given a budget](../bugs/buffers-had-no-budget.md).

## Evictions

With three drills at once on eight cores, 32 attackers and 5 s for each attack, the old code had eight evictions in three runs. With requests refused before they are parsed, six such runs had two. Those said that the server
could not write its log for 3 s: on a crowded machine it has one network thread, which read the flood and also carried the appends. So a server now answers calls on threads of their own. We ran both ways in turn, six times each,
with the eight attacks that had caused evictions. There were two evictions with one thread and none with two. That is weak evidence, and we kept the change because it is small and removes a cause that we can name.

## What it shows

On eight cores, with heaps of 256 MB and values of 10 MB, the final code went through all twenty attacks eight times: three at once with `--each 5s`, three at once with `--each 0s --attackers 12 --seed 2117954713`,
once with `--each 10s` and once with `--each 3s --tls`. No process ended, nobody was evicted, and every answer was right. Under floods of the largest values a server's whole process reached 800 MB.
