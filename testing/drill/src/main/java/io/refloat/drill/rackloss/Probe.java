package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.load.Load;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds out when some shards of one server are back. Its requests are sent once, and wait in an
 * ordinary client like any others. Each answer is timed as it arrives, so no figure depends on how
 * often anybody looks.
 */
final class Probe {
  private final ServerStatus server;
  private final List<Optional<Supplier<CompletableFuture<Duration>>>> reads;
  private final Canaries canaries;
  private volatile List<CompletableFuture<Orphan>> sent = List.of();

  Probe(Load load, ServerStatus server, List<RowRange> shards, Canaries canaries) {
    this.server = server;
    this.canaries = canaries;
    reads = shards.stream().map(load::prepareRead).toList();
  }

  ServerStatus server() {
    return server;
  }

  int shards() {
    return reads.size();
  }

  /** How many of the shards have answered. For any thread. */
  int back() {
    return (int) sent.stream().filter(CompletableFuture::isDone).count();
  }

  CompletableFuture<List<Orphan>> send() {
    List<CompletableFuture<Answers>> answers = canaries.probeInDetail();
    List<CompletableFuture<Orphan>> orphans =
        IntStream.range(0, shards())
            .mapToObj(index -> answers.get(index).thenCompose(it -> readFirst(index, it)))
            .toList();
    sent = orphans;
    return CompletableFuture.allOf(orphans.toArray(CompletableFuture[]::new))
        .thenApply(_ -> orphans.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<Orphan> readFirst(int index, Answers answers) {
    return reads
        .get(index)
        .map(read -> read.get().thenApply(took -> new Orphan(answers, took.toNanos())))
        .orElseGet(() -> CompletableFuture.completedFuture(new Orphan(answers, null)));
  }
}
