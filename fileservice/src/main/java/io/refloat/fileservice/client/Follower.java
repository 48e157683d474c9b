package io.refloat.fileservice.client;

import io.refloat.fileservice.client.Answers.Answer;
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
 * Watches open segments for an entry. Only the writer's word, passed on by a node, makes an entry
 * safe: even one that is on every copy may be cut off by the writer's own seal.
 */
record Follower(NodeDirectory nodes) {

  /** A segment, and the frames of it that are acknowledged. */
  record Sighting(Segment segment, FrameRange acknowledged) {}

  private record Asked(int segment, Node node) {}

  /** Asks every copy of {@code segments}. That none answers is a failure, not a lack of news. */
  Optional<Sighting> await(List<Segment> segments, long entry, Duration wait) {
    return await(segments, requestFor(entry, wait));
  }

  /** The same for the segment that the writer is in, and only until it has left that one. */
  Optional<Sighting> awaitWhileWritable(Segment segment, long entry, Duration wait) {
    return await(List.of(segment), requestFor(entry, wait).setWhileWritable(true));
  }

  private static FollowRequest.Builder requestFor(long entry, Duration wait) {
    return FollowRequest.newBuilder().setEntry(entry).setWaitMillis((int) wait.toMillis());
  }

  private Optional<Sighting> await(List<Segment> segments, FollowRequest.Builder request) {
    Duration timeout = nodes.timeouts().silence();
    // The copies hold their answers for as long as each other, which says nothing of their speed.
    Duration forStragglers = nodes.health().limit(Duration.ZERO, Cost.EXTRA_CALL);
    var answers = new Answers<Asked, FollowReply>(nodes.environment());
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      for (Node node : nodes.holding(segment.getCopiesList())) {
        request.setNode(node.name()).setSegment(segment.getId());
        answers.expect(
            new Asked(index, node),
            nodes.call(node, CopiesGrpc.getFollowMethod(), request.build(), timeout));
      }
    }
    boolean heard = false;
    while (true) {
      Optional<Answer<Asked, FollowReply>> answer = answers.next(heard ? forStragglers : timeout);
      if (answer.isEmpty()) {
        break;
      }
      FollowReply reply = answer.get().reply();
      if (reply != null) {
        heard = true;
        FrameRange acknowledged = FrameRange.of(reply.getAcknowledged());
        if (acknowledged.contains(request.getEntry())) {
          return Optional.of(new Sighting(segments.get(answer.get().from().segment), acknowledged));
        }
      }
    }
    if (!heard) {
      throw new StorageException(Reason.UNAVAILABLE, "no copy of an open segment answers");
    }
    return Optional.empty();
  }
}
