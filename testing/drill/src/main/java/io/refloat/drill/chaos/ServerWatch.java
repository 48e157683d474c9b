package io.refloat.drill.chaos;

import io.refloat.localcluster.Node;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Asks the servers themselves what they are in the middle of, and what they have done. */
final class ServerWatch {
  /** A later answer would be stale. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private final List<Node> servers;
  private final Network network;
  private final Total runsInherited = new Total(InspectReply::getRunsInherited);
  private final Total stretchesFetched = new Total(InspectReply::getStretchesFetched);

  /** What a server does for only some milliseconds at a time. */
  enum Work {
    /** Splitting its log ahead. */
    ROUND,
    /** Opening shards from what a dead server left. */
    LOAD;

    boolean isShownBy(InspectReply server) {
      return switch (this) {
        case ROUND -> server.getSplittingAhead();
        case LOAD -> server.getShardsInheriting() > 0;
      };
    }
  }

  ServerWatch(List<Node> servers, Network network) {
    this.servers = servers;
    this.network = network;
  }

  /** Asks them all once, and returns the moment that one says that it is at this work. */
  Optional<Node> findAt(Work work) {
    var found = new CompletableFuture<Optional<Node>>();
    var answers = new ArrayList<CompletableFuture<?>>();
    for (Node server : servers) {
      answers.add(
          ask(server)
              .thenApply(reply -> work.isShownBy(reply) && found.complete(Optional.of(server))));
    }
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> found.complete(Optional.empty()));
    return found.join();
  }

  void readCounters() {
    for (Node server : servers) {
      ask(server).thenAccept(reply -> count(server, reply)).exceptionally(_ -> null).join();
    }
  }

  long runsInherited() {
    return runsInherited.sum();
  }

  long stretchesFetched() {
    return stretchesFetched.sum();
  }

  private void count(Node server, InspectReply reply) {
    runsInherited.note(server, reply);
    stretchesFetched.note(server, reply);
  }

  private CompletableFuture<InspectReply> ask(Node server) {
    return network.call(
        server.address(),
        HostingGrpc.getInspectMethod(),
        InspectRequest.getDefaultInstance(),
        TIMEOUT);
  }

  /** A counter, over all servers and their restarts. It misses what one did just before it died. */
  private static final class Total {
    private final ToLongFunction<InspectReply> counter;
    private final Map<Node, Long> last = new HashMap<>();
    private long sum;

    Total(ToLongFunction<InspectReply> counter) {
      this.counter = counter;
    }

    synchronized void note(Node server, InspectReply reply) {
      long now = counter.applyAsLong(reply);
      long before = last.getOrDefault(server, 0L);
      sum += now < before ? now : now - before;
      last.put(server, now);
    }

    synchronized long sum() {
      return sum;
    }
  }
}
