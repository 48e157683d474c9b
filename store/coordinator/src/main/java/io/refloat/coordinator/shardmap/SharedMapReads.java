package io.refloat.coordinator.shardmap;

import io.grpc.Status;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads maps on the core's thread for those whom no {@link ShardMapFeed} can serve. Those who ask
 * during one read share the next. They cannot share the one under way: it may be older than
 * something that they have seen. For any thread.
 */
final class SharedMapReads {
  /** So many shards take the core a few milliseconds. */
  private static final int SLICE = 4_096;

  /** Of a kept map that is still worth bringing up to date. A move takes four. */
  private static final int MOST_VERSIONS_BEHIND = 8 * SLICE;

  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final Environment environment;
  private final DeltaPageCache cache;

  /** Guarded by this. Has an entry for each subject that a thread is reading. */
  private final Map<Subject, Optional<Read>> next = new HashMap<>();

  /** A table as the callers know it. The id is 0 for those who do not. */
  private record Subject(String name, long id, boolean acceptsLayers) {}

  private record Read(long since, CompletableFuture<Optional<ShardMapDelta>> news) {}

  SharedMapReads(
      Engine<ClusterState, ClusterChange, Effect> engine,
      Environment environment,
      DeltaPageCache cache) {
    this.engine = engine;
    this.environment = environment;
    this.cache = cache;
  }

  CompletableFuture<ShardMapDelta> whole(String table, boolean acceptsLayers) {
    return read(new Subject(table, 0, acceptsLayers), 0).thenApply(Optional::orElseThrow);
  }

  /**
   * News that goes back to {@code version} or further. Empty if the table has another id, or no
   * such version.
   */
  CompletableFuture<Optional<ShardMapDelta>> since(String table, long tableId, long version) {
    return read(new Subject(table, tableId, false), version);
  }

  private synchronized CompletableFuture<Optional<ShardMapDelta>> read(
      Subject subject, long version) {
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
        read.news()
            .complete(
                engine.transact(it -> pick(it.state(), subject, since)).join().map(Supplier::get));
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

  /** On the core's thread. The packing, and any further slices, are left to the result's caller. */
  private Optional<Supplier<ShardMapDelta>> pick(ClusterState state, Subject subject, long since) {
    TableState table = tableIn(state, subject.name());
    if (subject.id() == 0) {
      return Optional.of(pickWhole(state, subject, table));
    }
    if (subject.id() != table.id().value() || since > table.mapVersion()) {
      return Optional.empty();
    }
    ChangedShards changed = ChangedShards.since(since, state, table);
    return Optional.of(() -> changed.pack(0));
  }

  private Supplier<ShardMapDelta> pickWhole(ClusterState state, Subject subject, TableState table) {
    long id = table.id().value();
    ShardMapDelta kept =
        cache
            .whole(id)
            .filter(it -> table.mapVersion() - it.version() <= MOST_VERSIONS_BEHIND)
            .orElse(null);
    if (kept != null) {
      ChangedShards changed = ChangedShards.since(kept.version(), state, table);
      if (subject.acceptsLayers()) {
        return () -> kept.followedBy(changed.pack(0));
      }
      return () ->
          changed.version() == kept.version() ? kept : changed.packOver(kept.entries().toList());
    }
    ChangedShards first = ChangedShards.slice(RowKey.UNBOUNDED, SLICE, state, table);
    return table.shards().size() <= SLICE
        ? () -> first.packOver(List.of())
        : () -> readOn(first, new Subject(subject.name(), id, false));
  }

  /** The slices are of several versions, so what has changed since the first is laid over them. */
  private ShardMapDelta readOn(ChangedShards first, Subject subject) {
    var entries = new ArrayList<>(first.entries());
    while (!entries.getLast().range().end().equals(RowKey.UNBOUNDED)) {
      RowKey from = entries.getLast().range().end();
      entries.addAll(
          onCore(subject, (state, table) -> ChangedShards.slice(from, SLICE, state, table))
              .entries());
    }
    return onCore(subject, (state, table) -> ChangedShards.since(first.version(), state, table))
        .packOver(entries);
  }

  private ChangedShards onCore(
      Subject subject, BiFunction<ClusterState, TableState, ChangedShards> read) {
    return engine
        .transact(
            view -> {
              TableState table = tableIn(view.state(), subject.name());
              if (table.id().value() != subject.id()) {
                throw Status.UNAVAILABLE
                    .withDescription("the table was replaced")
                    .asRuntimeException();
              }
              return read.apply(view.state(), table);
            })
        .join();
  }

  private static TableState tableIn(ClusterState state, String name) {
    return ChangedShards.serving(state, name)
        .orElseThrow(
            () ->
                Status.NOT_FOUND
                    .withDescription("there is no table '" + name + "'")
                    .asRuntimeException());
  }
}
