package io.refloat.fileservice.client;

import io.refloat.fileservice.client.CompletionQueue.Answer;
import io.refloat.fileservice.client.PeerHealth.Cost;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.Source;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Has further nodes fetch one segment, until enough have it. For one thread. */
final class CopySpreader {
  private static final long SLOWEST_FETCH_BYTES_PER_SECOND = 8 << 20;

  private final NodeDirectory nodes;
  private final CopyPlacement placement;
  private final SegmentId segment;
  private final long length;
  private final boolean forSeal;
  private final List<FileNodeInfo> holders;
  private final Set<String> tried = new HashSet<>();
  private final CompletionQueue<FileNodeInfo, FetchReply> fetches;

  CopySpreader(
      NodeDirectory nodes,
      SegmentId segment,
      long length,
      List<FileNodeInfo> holders,
      boolean forSeal) {
    this.nodes = nodes;
    this.placement = new CopyPlacement(nodes);
    this.segment = segment;
    this.length = length;
    this.forSeal = forSeal;
    this.holders = new ArrayList<>(holders);
    this.fetches = new CompletionQueue<>(nodes.environment());
  }

  /** Asks these nodes, and waits only briefly: a copy may be short because its disk hangs. */
  void beginWith(List<FileNodeInfo> targets) {
    targets.stream().filter(this::helps).forEach(this::ask);
    if (!fetches.isExhausted()) {
      fetches.next(nodes.health().limit(Duration.ZERO, Cost.NEW_SEGMENT)).ifPresent(this::take);
    }
  }

  /** Returns all the nodes that then have the segment. */
  List<FileNodeInfo> run() {
    int wanted = forSeal ? CopyPlacement.MIN_COPIES : CopyPlacement.COPIES;
    Duration slowest = Duration.ofMillis(length * 1_000 / SLOWEST_FETCH_BYTES_PER_SECOND);
    while (holders.size() < wanted || !placement.isDurable(holders)) {
      nextTarget().ifPresent(this::ask);
      if (fetches.isExhausted()) {
        break;
      }
      if (forSeal) {
        // A node whose disk hangs still answers the ping, so a seal asks another one beside it.
        fetches
            .next(nodes.health().limit(Duration.ZERO, Cost.WHOLE_COPY).plus(slowest))
            .ifPresent(this::take);
      } else {
        take(fetches.next());
      }
    }
    if (!placement.isDurable(holders)) {
      throw new StorageException(
          Reason.UNAVAILABLE,
          "cannot get segment " + segment + " onto two file nodes that cannot fail together");
    }
    return holders;
  }

  private Optional<FileNodeInfo> nextTarget() {
    boolean desperate = !placement.isDurable(holders);
    return placement
        .next(
            holders,
            node -> !tried.contains(node.name()) && (desperate || !placement.isSuspect(node)))
        .filter(target -> !desperate || helps(target));
  }

  private boolean helps(FileNodeInfo target) {
    return placement.isDurable(Stream.concat(holders.stream(), Stream.of(target)).toList());
  }

  private void take(Answer<FileNodeInfo, FetchReply> answer) {
    if (answer.reply() == null) {
      nodes.health().suspect(answer.from());
    } else {
      holders.add(answer.from());
    }
  }

  private void ask(FileNodeInfo target) {
    tried.add(target.name());
    var request =
        FetchRequest.newBuilder()
            .setNode(target.name())
            .setSegment(segment.toProto())
            .setLength(length)
            .setForSeal(forSeal)
            .setUrgent(true);
    holders.forEach(
        node ->
            request.addSources(
                Source.newBuilder().setNode(node.name()).setAddress(node.address().toString())));
    // A fetch may rightly take long, so first make sure that anyone is there.
    Duration timeout = nodes.timeouts().call().plusSeconds(length / SLOWEST_FETCH_BYTES_PER_SECOND);
    fetches.expect(
        target,
        nodes
            .ping(target, nodes.health().limit(Duration.ZERO, Cost.WHOLE_COPY))
            .thenCompose(
                _ -> nodes.call(target, CopiesGrpc.getFetchMethod(), request.build(), timeout)));
  }
}
