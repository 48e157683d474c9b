package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.environment.clock.ClockReading;
import io.refloat.fileservice.client.PeerHealth.Cost;
import io.refloat.protocol.files.ConfirmReply;
import io.refloat.protocol.files.ConfirmRequest;
import io.refloat.protocol.files.CopiesGrpc;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the copies of a log's segment whether its writer's tokens are still good. It gives up on a
 * copy that straggles, so that the caller appends, which takes the log elsewhere. Thread-safe.
 */
final class TokenChecks {
  private final NodeDirectory nodes;
  private final Environment environment;
  private final Queue<Round> watched = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean watching = new AtomicBoolean();

  TokenChecks(NodeDirectory nodes) {
    this.nodes = nodes;
    this.environment = nodes.environment();
  }

  /** A fence ends only once a token of each segment is gone, so all of them must be found good. */
  CompletableFuture<Boolean> areAllGood(OpenSegment segment, Consumer<ClockReading> clocks) {
    var round = new Round(segment.grants().size());
    for (OpenSegment.Grant grant : segment.grants()) {
      ask(segment, grant)
          .thenAccept(clocks)
          .whenComplete((_, refusal) -> round.hear(refusal == null));
    }
    watched.add(round);
    watch();
    return round.result;
  }

  /** Fails unless that token is good. */
  CompletableFuture<ClockReading> ask(OpenSegment segment, OpenSegment.Grant grant) {
    var request =
        ConfirmRequest.newBuilder()
            .setNode(grant.node().name())
            .setSegment(segment.id().toProto())
            .setToken(grant.token());
    return nodes
        .clocks()
        .readBy(
            grant.node(),
            () ->
                nodes
                    .call(
                        grant.node(),
                        CopiesGrpc.getConfirmMethod(),
                        request.build(),
                        nodes.timeouts().call())
                    .thenApply(ConfirmReply::getClocks));
  }

  /** One alarm at a time, and not one for every round. */
  private void watch() {
    if (!watching.getAndSet(true)) {
      Round oldest = watched.peek();
      Duration left = oldest == null ? Duration.ZERO : oldest.untilOverdue();
      environment.after(
          left.isPositive() ? left : environment.stretched(nodes.timeouts().lagCheck()),
          this::look);
    }
  }

  private void look() {
    watched.forEach(Round::endIfOneStraggles);
    watched.removeIf(round -> round.result.isDone());
    watching.set(false);
    if (!watched.isEmpty()) {
      watch();
    }
  }

  private final class Round {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final long startNanos = environment.nanos();
    private final AtomicInteger unanswered;
    private volatile @Nullable Duration quickest;

    Round(int copies) {
      unanswered = new AtomicInteger(copies);
    }

    void hear(boolean isGood) {
      if (quickest == null) {
        quickest = environment.since(startNanos);
      }
      if (!isGood) {
        result.complete(false);
      } else if (unanswered.decrementAndGet() == 0) {
        result.complete(true);
      }
    }

    Duration untilOverdue() {
      Duration peersTook = Objects.requireNonNullElse(quickest, Duration.ZERO);
      return nodes.health().limit(peersTook, Cost.EXTRA_CALL).minus(environment.since(startNanos));
    }

    void endIfOneStraggles() {
      if (!result.isDone() && quickest != null && !untilOverdue().isPositive()) {
        result.complete(false);
      }
    }
  }
}
