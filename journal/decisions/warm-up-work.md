# A cluster's restart is the warm-up of its JVMs

## The problem

The independent check's scenario `starved` puts 19 nodes on two cores, and cuts their power under load ([T1](../bugs/chaos-on-two-cores-has-no-slack.md)).
The same restart with no load took 66 s of processor time on five cores, and 72 s on two. The nodes made only 5,000 calls in it. So nearly all of it is work that each JVM does once.

## What changed

- The start-up cache's training compiles only methods that are a hundred times as hot as usual, since a node compiles at their first call all that the training did.
- The build gives picocli's classes stack maps, so that the cache can hold them.
