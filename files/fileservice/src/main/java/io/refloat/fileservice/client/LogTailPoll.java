package io.refloat.fileservice.client;

import io.refloat.fileservice.client.CompletionQueue.Answer;
import io.refloat.fileservice.client.PeerHealth.Cost;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One question to every copy of some open segments, which they hold until an entry is acknowledged.
 * Only the writer's word, passed on by a node, makes an entry safe: even one that is on every copy
 * may be cut off by the writer's own seal. For one thread.
 */
final class LogTailPoll {
  /** A segment, and the frames of it that are acknowledged. */
  record Sighting(Segment segment, FrameRange acknowledged) {}

  /** By its place in the list, since a message's first hash code loads protobuf's reflection. */
  private record Asked(int segment, FileNodeInfo node) {}

  private final NodeDirectory nodes;
  private final List<Segment> segments;
  private final long entry;
  private final long holdEndsNanos;
  private final CompletionQueue<Asked, FollowReply> answers;
  private boolean over;

  private LogTailPoll(NodeDirectory nodes, List<Segment> segments, FollowRequest.Builder request) {
    this.nodes = nodes;
    this.segments = segments;
    this.entry = request.getEntry();
    this.holdEndsNanos =
        nodes.environment().nanos() + Duration.ofMillis(request.getWaitMillis()).toNanos();
    this.answers = new CompletionQueue<>(nodes.environment());
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      for (FileNodeInfo node : nodes.holding(segment.getCopiesList())) {
        request.setNode(node.name()).setSegment(segment.getId());
        answers.expect(
            new Asked(index, node),
            nodes.call(node, CopiesGrpc.getFollowMethod(), request.build(), timeout()));
      }
    }
  }

  /** Looks for the writer in any of {@code segments}. */
  static LogTailPoll ofAll(NodeDirectory nodes, List<Segment> segments, long entry, Duration hold) {
    return new LogTailPoll(nodes, segments, requestFor(entry, hold));
  }

  /** Watches the segment that the writer is in, and only until it has left that one. */
  static LogTailPoll ofCurrent(NodeDirectory nodes, Segment segment, long entry, Duration hold) {
    return new LogTailPoll(nodes, List.of(segment), requestFor(entry, hold).setWhileWritable(true));
  }

  private static FollowRequest.Builder requestFor(long entry, Duration hold) {
    return FollowRequest.newBuilder().setEntry(entry).setWaitMillis((int) hold.toMillis());
  }

  /** Whether the copies may still be holding the question for {@code wanted}. */
  boolean isWaitingFor(long wanted) {
    return !over && entry == wanted;
  }

  /**
   * Gives up after {@code wait} if the copies may hold the question for longer, and can then be
   * called again. That none answers is a failure, not a lack of news.
   */
  Optional<Sighting> await(Duration wait) {
    boolean outlasted =
        wait.compareTo(Duration.ofNanos(holdEndsNanos - nodes.environment().nanos())) < 0;
    over = true;
    // The copies hold their answers for as long as each other, which says nothing of their speed.
    Duration forStragglers = nodes.health().limit(Duration.ZERO, Cost.EXTRA_CALL);
    boolean heard = false;
    while (!heard || !answers.awaited().stream().map(Asked::node).allMatch(nodes::isSilent)) {
      Optional<Answer<Asked, FollowReply>> answer =
          answers.next(heard ? forStragglers : outlasted ? wait : timeout());
      if (answer.isEmpty()) {
        break;
      }
      FollowReply reply = answer.get().reply();
      if (reply != null) {
        heard = true;
        FrameRange acknowledged = FrameRange.of(reply.getAcknowledged());
        if (acknowledged.contains(entry)) {
          return Optional.of(new Sighting(segments.get(answer.get().from().segment), acknowledged));
        }
      }
    }
    over = heard || !outlasted || answers.isExhausted();
    if (over && !heard) {
      throw new StorageException(Reason.UNAVAILABLE, "no copy of an open segment answers");
    }
    return Optional.empty();
  }

  private Duration timeout() {
    return nodes.timeouts().silence();
  }
}
