package io.refloat.coordinator.shardmap;

import io.grpc.Status;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads maps on the core's thread for those whom no {@link ShardMapFeed} can serve. Those who ask
 * during one read share the next. They cannot share the one under way: it may be older than
 * something that they have seen. For any thread.
 */
final class SharedMapReads {
  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final Environment environment;
  private final DeltaPageCache shelf;

  /** Guarded by this. Has an entry for each subject that a thread is reading. */
  private final Map<Subject, Optional<Read>> next = new HashMap<>();

  /** A table as the callers know it. The id is 0 for those who do not. */
  private record Subject(String name, long id) {}

  private record Read(long since, CompletableFuture<ShardMapDelta> news) {}

  SharedMapReads(
      Engine<ClusterState, ClusterChange, Effect> engine,
      Environment environment,
      DeltaPageCache shelf) {
    this.engine = engine;
    this.environment = environment;
    this.shelf = shelf;
  }

  CompletableFuture<ShardMapDelta> whole(String table) {
    return since(table, 0, 0);
  }

  /** News that goes back to {@code version} or further, or else the whole map. */
  synchronized CompletableFuture<ShardMapDelta> since(String table, long tableId, long version) {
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
  private Supplier<ShardMapDelta> pick(ClusterState state, Subject subject, long since) {
    TableState table =
        ChangedShards.serving(state, subject.name())
            .orElseThrow(
                () ->
                    Status.NOT_FOUND
                        .withDescription("there is no table '" + subject.name() + "'")
                        .asRuntimeException());
    if (table.id().value() == subject.id() && since <= table.mapVersion()) {
      return new ChangedShards(state, table, since)::pack;
    }
    Optional<ShardMapDelta> packed = shelf.whole(table.id().value(), table.mapVersion());
    return packed.isPresent() ? packed::get : new ChangedShards(state, table, 0)::pack;
  }
}
