package io.refloat.fileservice.client;

import io.refloat.fileservice.client.CompletionQueue.Answer;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.RemainsReply;
import io.refloat.protocol.files.RemainsReply.Piece;
import io.refloat.protocol.files.RemainsRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * All the frames that disks still have of a lost segment. Whatever it lacks is given up for good,
 * so this is where that is judged: a byte is left out only if each node that is listed for the
 * segment has just answered without it, or is one of the {@link GivenUpNodes} and still silent. No
 * other live node may have any of it either.
 *
 * @param pieces in order of offset. Those of different copies may overlap
 * @param holders the nodes that have any
 */
record SegmentSalvage(List<Piece> pieces, List<FileNodeInfo> holders) {
  /** A node reads the whole of its copy before it answers, and a file may have gigabytes. */
  private static final long SLOWEST_BYTES_PER_SECOND = 10 << 20;

  /** Fails as {@code UNAVAILABLE} while a node that is still awaited may have more. */
  static SegmentSalvage of(
      StoragePath path, Segment segment, NodeDirectory nodes, NamespaceClient names) {
    var answers = new CompletionQueue<FileNodeInfo, RemainsReply>(nodes.environment());
    for (FileNodeInfo node : nodes.holding(segment.getCopiesList())) {
      answers.expect(node, ask(node, segment, nodes));
    }
    requireNoUnlistedRemains(segment, nodes);
    var pieces = new ArrayList<Piece>();
    var holders = new ArrayList<FileNodeInfo>();
    var heard = new ArrayList<FileNodeInfo>();
    while (!answers.isExhausted()) {
      Answer<FileNodeInfo, RemainsReply> answer = answers.next();
      RemainsReply reply = answer.reply();
      if (reply != null) {
        heard.add(answer.from());
        if (pieces.addAll(reply.getPiecesList())) {
          holders.add(answer.from());
        }
      }
    }
    // Only now, since anything that the catalog said before the answers may be out of date.
    new GivenUpNodes(names).requireAllBut(heard, segment);
    EntryReply now = names.lookUp(path);
    if (!now.getFile().equals(segment) && !now.getLog().getSegmentsList().contains(segment)) {
      throw new StorageException(Reason.UNAVAILABLE, "the copies of " + path + " have moved");
    }
    pieces.sort(Comparator.comparingLong(Piece::getOffset));
    return new SegmentSalvage(pieces, holders);
  }

  /** Repair lists a copy that it finds, and only then can that be read. */
  private static void requireNoUnlistedRemains(Segment segment, NodeDirectory nodes) {
    List<String> listed = segment.getCopiesList().stream().map(Copy::getNode).toList();
    var answers = new CompletionQueue<FileNodeInfo, RemainsReply>(nodes.environment());
    nodes.all().stream()
        .filter(node -> segment.hasSealed() && node.alive() && !listed.contains(node.name()))
        .forEach(node -> answers.expect(node, ask(node, segment, nodes)));
    while (!answers.isExhausted()) {
      Answer<FileNodeInfo, RemainsReply> answer = answers.next();
      RemainsReply reply = answer.reply();
      if (reply == null || reply.getPiecesCount() > 0) {
        String why =
            reply == null
                ? "no answer from %s, which may have segment %s"
                : "%s has some of segment %s, which repair lists soon unless that node is retired";
        throw new StorageException(
            Reason.UNAVAILABLE, why.formatted(answer.from().name(), SegmentId.of(segment.getId())));
      }
    }
  }

  /** The ping spares a long wait for a machine that is switched off. */
  private static CompletableFuture<RemainsReply> ask(
      FileNodeInfo node, Segment segment, NodeDirectory nodes) {
    long length = segment.getSealed().getLength();
    Duration timeout = nodes.timeouts().diskCall().plusSeconds(length / SLOWEST_BYTES_PER_SECOND);
    var request =
        RemainsRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.getId())
            .setLimit(segment.hasSealed() ? length : Long.MAX_VALUE)
            .build();
    return nodes
        .ping(node, nodes.timeouts().call())
        .thenCompose(_ -> nodes.call(node, CopiesGrpc.getRemainsMethod(), request, timeout));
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
