package io.refloat.coordinator.api;

import com.google.protobuf.MessageLite;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Engine;
import io.refloat.procedure.View;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Makes listings at once while the replies that wait for the log are small, and sends the rest
 * through a {@link ListingQueue}. By count alone, a few seconds of a busy core would fill that
 * queue with replies of a hundred bytes, and have honest callers refused.
 */
final class Listings {
  private static final int MOST_BYTES_UNQUEUED = 2 << 20;

  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final ListingQueue queue = new ListingQueue();

  /** Raised on the core's thread, and lowered wherever a reply completes. */
  private final AtomicInteger unqueuedBytes = new AtomicInteger();

  Listings(Engine<ClusterState, ClusterChange, Effect> engine) {
    this.engine = engine;
  }

  <R extends MessageLite> CompletableFuture<R> make(Function<View<ClusterState>, R> listing) {
    return engine
        .transact(view -> makeIfThereIsRoom(view, listing))
        .thenCompose(
            made ->
                made.map(this::release)
                    .orElseGet(() -> queue.add(() -> engine.transact(listing::apply))));
  }

  private <R extends MessageLite> Optional<R> makeIfThereIsRoom(
      View<ClusterState> view, Function<View<ClusterState>, R> listing) {
    if (unqueuedBytes.get() >= MOST_BYTES_UNQUEUED) {
      return Optional.empty();
    }
    R reply = listing.apply(view);
    unqueuedBytes.addAndGet(reply.getSerializedSize());
    return Optional.of(reply);
  }

  private <R extends MessageLite> CompletableFuture<R> release(R reply) {
    unqueuedBytes.addAndGet(-reply.getSerializedSize());
    return CompletableFuture.completedFuture(reply);
  }
}
