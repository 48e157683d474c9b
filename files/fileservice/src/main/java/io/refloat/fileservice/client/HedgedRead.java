package io.refloat.fileservice.client;

import io.grpc.Status;
import io.refloat.fileservice.client.CompletionQueue.Answer;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.ByteViews;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One read of frames, which begins when it is made. It asks the likeliest copy, and the next one
 * too as soon as that is slow or bad; the first answer that verifies wins. Having asked them all,
 * it looks out for copies that repair has made since. For one thread.
 */
final class HedgedRead {
  /** Under half a region of G1's, so that a reply is an ordinary short-lived array. */
  static final int MAX_BYTES = 1536 << 10;

  /** A copy that keeps answering other reads is given up to so many times the usual limit. */
  private static final int MOST_LIMITS = 4;

  private final NodeDirectory nodes;
  private final CopyLocations locations;
  private final SegmentId segment;
  private final Part part;
  private final Deque<FileNodeInfo> unasked;
  private final CompletionQueue<FileNodeInfo, ReadReply> answers;
  private final List<CompletableFuture<ReadReply>> calls = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<String> asked = new ArrayList<>();
  private Segment source;
  private int copiesNotKnownBad;
  private long lastAskedNanos;

  /**
   * Frames between {@code offset}, where the one numbered {@code firstNumber} begins, and {@code
   * limit}. Those wanted are numbered from {@code from} up to {@code end}.
   */
  record Part(long offset, long limit, long firstNumber, long from, long end) {}

  /** At least one frame, beginning no later than the first that was wanted. */
  record Found(long offset, Frames frames) {}

  HedgedRead(NodeDirectory nodes, CopyLocations locations, Part part) {
    Segment segment = locations.known();
    this.locations = locations;
    this.nodes = nodes;
    this.answers = new CompletionQueue<>(nodes.environment());
    this.source = segment;
    this.segment = SegmentId.of(segment.getId());
    this.part = part;
    this.unasked = likeliestFirst(nodes.holding(segment.getCopiesList()));
    this.copiesNotKnownBad = segment.getCopiesCount();
    askNext();
  }

  /** The copies that it asks. */
  Segment segment() {
    return source;
  }

  /** Fails with {@code CORRUPT} only if every copy is missing or damaged. */
  Found await() {
    int limits = 1;
    while (!answers.isExhausted()) {
      Duration limit =
          nodes
              .health()
              .readLimit(unasked.peekFirst(), Math.min(part.limit - part.offset, MAX_BYTES));
      Optional<Answer<FileNodeInfo, ReadReply>> answer =
          answers.next(limit.multipliedBy(limits).minus(nodes.environment().since(lastAskedNanos)));
      if (answer.isEmpty() && limits < MOST_LIMITS && isInAMovingQueue(limit)) {
        limits++;
        continue;
      }
      limits = 1;
      Optional<Found> found = answer.flatMap(this::verify);
      if (found.isPresent()) {
        calls.forEach(call -> call.cancel(false));
        return found.get();
      }
      if (answer.isEmpty()) {
        answers.awaited().forEach(nodes.health()::suspectForReads);
      }
      if (unasked.isEmpty()) {
        lookFurther();
      }
      askNext();
    }
    throw new StorageException(
        copiesNotKnownBad == 0 ? Reason.CORRUPT : Reason.UNAVAILABLE,
        "cannot read segment " + segment + " at " + part.offset + ": " + failures);
  }

  /** In a burst most reads wait behind others, and to ask twice would double the burst. */
  private boolean isInAMovingQueue(Duration limit) {
    return answers.awaited().stream().anyMatch(it -> nodes.health().hasReadWithin(it, limit));
  }

  /**
   * Copies that are just slow cost no lookup while there are two of them. That is what a rack's
   * loss makes of many reads, at the moment when the catalog is needed for fences.
   */
  private void lookFurther() {
    if (answers.awaited().stream().filter(node -> !nodes.isSilent(node)).count()
        < CopyPlacement.MIN_COPIES) {
      locations.refresh();
    }
    Segment now = locations.known();
    if (!now.equals(source)) {
      source = now;
      List<FileNodeInfo> fresh =
          nodes.holding(now.getCopiesList()).stream()
              .filter(node -> !asked.contains(node.name()))
              .toList();
      unasked.addAll(likeliestFirst(fresh));
      copiesNotKnownBad += fresh.size();
    }
    lastAskedNanos = nodes.environment().nanos();
  }

  /** Each segment has its favourite copy, which spreads the load and still suits the page cache. */
  private Deque<FileNodeInfo> likeliestFirst(List<FileNodeInfo> holders) {
    var ranked = new ArrayList<>(holders);
    Collections.rotate(ranked, (int) (segment.random() >>> 40));
    ranked.sort(
        Comparator.comparing(nodes::isSilent).thenComparingInt(nodes.health()::doubtForReads));
    return new ArrayDeque<>(ranked);
  }

  private void askNext() {
    FileNodeInfo node = unasked.pollFirst();
    if (node == null) {
      return;
    }
    var request =
        ReadRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setOffset(part.offset)
            .setLimit(part.limit)
            .setMaxBytes(MAX_BYTES)
            .setSkipBelow(part.from > part.firstNumber ? part.from : 0)
            .setStopAt(part.end);
    long start = nodes.environment().nanos();
    lastAskedNanos = start;
    CompletableFuture<ReadReply> call = nodes.read(node, request.build());
    call.thenAccept(
        reply -> {
          Duration took = nodes.environment().since(start);
          nodes.health().recordRead(node, took);
          nodes.countRead(reply.getFrames().size(), took);
        });
    asked.add(node.name());
    calls.add(call);
    answers.expect(node, call);
  }

  private Optional<Found> verify(Answer<FileNodeInfo, ReadReply> answer) {
    ReadReply reply = answer.reply();
    Status status = Status.DATA_LOSS.withDescription("the frames do not verify");
    if (reply != null) {
      long first = reply.getSkipped() == 0 ? part.firstNumber : Frames.ANY_NUMBER;
      var found =
          new Found(
              part.offset + reply.getSkipped(),
              Frames.validPrefix(segment, first, ByteViews.of(reply.getFrames())));
      if (isWanted(found)) {
        return Optional.of(found);
      }
    } else {
      status = Status.fromThrowable(answer.failure());
    }
    failures.add(answer.from().name() + ": " + status.getCode() + " " + status.getDescription());
    if (status.getCode() == Status.Code.DATA_LOSS || status.getCode() == Status.Code.NOT_FOUND) {
      copiesNotKnownBad--;
      locations.refresh();
    } else {
      nodes.health().suspectForReads(answer.from());
    }
    return Optional.empty();
  }

  private boolean isWanted(Found found) {
    FrameRange range = found.frames.range();
    return !range.isEmpty()
        && range.first() >= part.firstNumber
        && range.first() <= part.from
        && range.end() <= part.end
        && range.length() <= part.limit - found.offset;
  }
}
