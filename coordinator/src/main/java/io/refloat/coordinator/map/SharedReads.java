package io.refloat.coordinator.map;

import io.grpc.Status;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Table;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads maps on the core's thread for those whom no {@link Feed} can serve. Those who ask during
 * one read share the next. They cannot share the one under way: it may be older than something that
 * they have seen. For any thread.
 */
final class SharedReads {
  private final Engine<ClusterState, Change, Effect> engine;
  private final Environment environment;
  private final Shelf shelf;

  /** Guarded by this. Has an entry for each subject that a thread is reading. */
  private final Map<Subject, Optional<Read>> next = new HashMap<>();

  /** A table as the callers know it. The id is 0 for those who do not. */
  private record Subject(String name, long id) {}

  private record Read(long since, CompletableFuture<News> news) {}

  SharedReads(Engine<ClusterState, Change, Effect> engine, Environment environment, Shelf shelf) {
    this.engine = engine;
    this.environment = environment;
    this.shelf = shelf;
  }

  CompletableFuture<News> whole(String table) {
    return since(table, 0, 0);
  }

  /** News that goes back to {@code version} or further, or else the whole map. */
  synchronized CompletableFuture<News> since(String table, long tableId, long version) {
    var subject = new Subject(table, tableId);
    Read read =
        next.getOrDefault(subject, Optional.empty())
            .map(it -> new Read(Math.min(it.since(), version), it.news()))
            .orElseGet(() -> new Read(version, new CompletableFuture<>()));
    if (next.put(subject, Optional.of(read)) == null) {
      environment.start("read-map", () -> serve(subject));
    }
    return read.news();
  }

  private void serve(Subject subject) {
    for (Read read = take(subject); read != null; read = take(subject)) {
      long since = read.since();
      try {
        read.news().complete(engine.transact(it -> pick(it.state(), subject, since)).join().get());
      } catch (RuntimeException e) {
        read.news().completeExceptionally(e);
      }
    }
  }

  private synchronized @Nullable Read take(Subject subject) {
    Optional<Read> read = next.getOrDefault(subject, Optional.empty());
    if (read.isPresent()) {
      next.put(subject, Optional.empty());
    } else {
      next.remove(subject);
    }
    return read.orElse(null);
  }

  /** On the core's thread. The packing is left to whoever calls the result. */
  private Supplier<News> pick(ClusterState state, Subject subject, long since) {
    Table table =
        Changes.serving(state, subject.name())
            .orElseThrow(
                () ->
                    Status.NOT_FOUND
                        .withDescription("there is no table '" + subject.name() + "'")
                        .asRuntimeException());
    if (table.id().value() == subject.id() && since <= table.mapVersion()) {
      return new Changes(state, table, since)::pack;
    }
    Optional<News> packed = shelf.whole(table.id().value(), table.mapVersion());
    return packed.isPresent() ? packed::get : new Changes(state, table, 0)::pack;
  }
}
