package io.refloat.fileservice.client;

import io.refloat.fileservice.client.Answers.Answer;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.RemainsReply;
import io.refloat.protocol.files.RemainsReply.Piece;
import io.refloat.protocol.files.RemainsRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * All the frames that live disks still have of a lost segment.
 *
 * @param pieces in order of offset. Those of different copies may overlap
 * @param holders the nodes that have any
 */
record Remains(List<Piece> pieces, List<Node> holders) {
  /** A node reads the whole of its copy before it answers, and a file may have gigabytes. */
  private static final long SLOWEST_BYTES_PER_SECOND = 10 << 20;

  /** Every live node that is listed for it must answer. */
  static Remains of(Segment segment, NodeDirectory nodes) {
    return of(segment, nodes, Node::alive);
  }

  /** The dead are asked too, since one may just be cut off from the catalog. */
  static Remains ofFile(Segment segment, NodeDirectory nodes) {
    return of(segment, nodes, _ -> true);
  }

  private static Remains of(Segment segment, NodeDirectory nodes, Predicate<Node> asked) {
    long limit = segment.hasSealed() ? segment.getSealed().getLength() : Long.MAX_VALUE;
    Duration timeout =
        nodes
            .timeouts()
            .diskCall()
            .plusSeconds(segment.getSealed().getLength() / SLOWEST_BYTES_PER_SECOND);
    var answers = new Answers<Node, RemainsReply>(nodes.environment());
    for (Node node : nodes.holding(segment.getCopiesList())) {
      if (asked.test(node)) {
        var request =
            RemainsRequest.newBuilder()
                .setNode(node.name())
                .setSegment(segment.getId())
                .setLimit(limit)
                .build();
        answers.expect(node, nodes.call(node, CopiesGrpc.getRemainsMethod(), request, timeout));
      }
    }
    var pieces = new ArrayList<Piece>();
    var holders = new ArrayList<Node>();
    while (!answers.isExhausted()) {
      Answer<Node, RemainsReply> answer = answers.next();
      RemainsReply reply = answer.reply();
      if (reply == null && answer.from().alive()) {
        throw unanswered(segment);
      }
      if (reply != null && pieces.addAll(reply.getPiecesList())) {
        holders.add(answer.from());
      }
    }
    pieces.sort(Comparator.comparingLong(Piece::getOffset));
    return new Remains(pieces, holders);
  }

  static StorageException unanswered(Segment segment) {
    return new StorageException(
        Reason.UNAVAILABLE,
        "a live node that may have segment %s does not answer"
            .formatted(SegmentId.of(segment.getId())));
  }

  List<FrameRange> frames() {
    return pieces.stream().map(piece -> FrameRange.of(piece.getFrames())).toList();
  }

  /** Of the file that the segment is. Pieces that meet or overlap are joined. */
  List<FileRemains> stretchesOf(FileReader file) {
    var stretches = new ArrayList<FileRemains>();
    for (FrameRange frames : frames()) {
      long start = frames.first() * ReplicatedFileWriter.BLOCK_BYTES;
      long end = Math.min(frames.end() * ReplicatedFileWriter.BLOCK_BYTES, file.length());
      if (!stretches.isEmpty() && stretches.getLast().end() >= start) {
        FileRemains before = stretches.removeLast();
        start = before.start();
        end = Math.max(end, before.end());
      }
      stretches.add(new FileRemains(file, start, end));
    }
    return stretches;
  }

  /** From the segment's start to its last frame. Damage at the start counts as one frame. */
  FrameRange extent() {
    if (pieces.isEmpty()) {
      return FrameRange.EMPTY;
    }
    long first =
        pieces.getFirst().getFrames().getFirst() - (pieces.getFirst().getOffset() > 0 ? 1 : 0);
    long length = 0;
    long end = 0;
    for (Piece piece : pieces) {
      length = Math.max(length, piece.getOffset() + piece.getFrames().getLength());
      end = Math.max(end, piece.getFrames().getEnd());
    }
    return new FrameRange(length, first, end);
  }
}
