# Fuzzing the decoders

## The problem

Every request and every file goes through a decoder, and the tests gave those only bytes that our own encoders had made, or that failed a checksum. A checksum does not protect
against a writer's bug, a later version's format or a client that lies. The rule is that a decoder gives a value or the error that it declares, in bounded memory and time.

## The design

`./dev fuzz` runs [Jazzer](https://github.com/CodeIntelligenceTesting/jazzer) on eighteen targets, for a minute each. They lie in the module `fuzz`, each in its decoder's package.

- **Checksums are put right** before the decoder sees the input. Otherwise the fuzzer would only ever test the checksum.
- **Seeds come from the real encoders,** or from a protobuf message's schema, so they follow a format as it changes.
- **Memory is measured.** An input has at most 4 KB, so a decoder that allocates 32 MB for it has believed a length. Waiting for the heap to run out would have missed the finding below of 168 MB.
- **Jazzer's JUnit integration is not used.** It instruments the JVM that runs the tests, and keeps a file for each input. The targets here are plain classes. `CorpusTest` replays the seeds, a sample of 12 KB of
  what campaigns reached, and every input that ever broke a decoder, in about a second and with no Jazzer. A campaign adds a new finding to that corpus, so the tests fail until it is cured.

## What it found

All lay behind a right checksum. Five took under five seconds, and the last two under a minute.

| target | what happened | now |
|---|---|---|
| `edit` | a cell that pointed before its edit was read from outside the array | the pointer is checked when the edit is scanned |
| `block`, `sorted-file` | a block's count of marks was believed, and gave a negative position | it must fit the block |
| `run` | a file of 473 bytes said that a block had 168 MB, and got them. Up to 2 GB could have been asked for, which ends the process | a block is at most 255 times its stored length, as LZ4 guarantees |
| `catalog-snapshot` | a bad address in it threw an exception that the member does not take for damage | it is an `IOException`, as other damage is |
| `dedup-table` | a negative number replaced a pack of outcomes, and the count of memory went wrong until forgetting failed | it is refused as corrupt |
| `frames` | a frame with the highest possible number gave a range whose end was negative | such a frame is not valid |

Four more were seen by reading while the targets were written, and cured first: an empty Bloom filter, a block's end that overflows, a snapshot's count of names that sized a table, and a lock's
resource that was read by unbounded recursion. A request that was no message at all was answered `UNKNOWN`, with a stack trace in the node's log; it is now `INVALID_ARGUMENT`.

After the cures, a minute on each target (half a minute on `frames`) tried 60 million inputs in all, and found nothing more. That is a short campaign: the slowest target, `catalog-snapshot`, saw 246,000.

## What it does not reach

The procedure log takes any `RuntimeException` for damage, so its targets can find only an `Error`, a hang or a large allocation. Damage that decodes to another valid value cannot be seen. The targets for requests
stop where a shard begins; [the hostile client](hostile-client.md) goes on from there. What nodes send each other is parsed by protobuf and trusted, apart from commands to the catalog.
