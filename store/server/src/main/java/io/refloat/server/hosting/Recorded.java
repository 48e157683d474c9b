package io.refloat.server.hosting;

import io.refloat.protocol.control.ClosedEpoch;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * What a coordinator has recorded of late, which {@link FileReports} would repeat to a successor.
 *
 * @param generation the last that has heard it
 */
record Recorded(Repeat repeat, Subject subject, long nanos, AtomicLong generation) {
  /** Closes that follow each other are repeated in one call. */
  sealed interface Repeat {
    record Call<R>(Function<Duration, CompletableFuture<R>> make) implements Repeat {}

    record Close(ClosedEpoch close, boolean dropped) implements Repeat {}
  }

  /**
   * What it is about.
   *
   * @param shards empty if it may concern any
   * @param epochs those whose files or edits it reports
   */
  record Subject(List<Long> shards, List<Long> epochs) {
    static final Subject ANY = new Subject(List.of(), List.of());

    static <T> Subject of(List<T> parts, Function<T, Long> shard, Function<T, Long> epoch) {
      return new Subject(parts.stream().map(shard).toList(), parts.stream().map(epoch).toList());
    }
  }

  boolean concernsAnyOf(Set<Long> wanted) {
    return repeat instanceof Repeat.Close(var close, _)
        ? wanted.contains(close.getEpoch())
        : subject.epochs().stream().anyMatch(wanted::contains);
  }
}
