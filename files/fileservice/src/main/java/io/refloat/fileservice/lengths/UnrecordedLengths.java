package io.refloat.fileservice.lengths;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.LengthList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * How much of some logs' segments this process knows to have been acknowledged, for as long as the
 * catalog has no durable record of that. Thread-safe.
 */
public final class UnrecordedLengths {
  /** Far more than a cluster's logs are writing to. Any others wait for a later list. */
  static final int MOST_IN_A_LIST = 10_000;

  private final Map<SegmentId, Long> lengths = new ConcurrentHashMap<>();
  private final AtomicBoolean news = new AtomicBoolean();

  /** Takes the length, unless a greater one is known. */
  public void put(SegmentId segment, long length) {
    lengths.merge(segment, length, Math::max);
    news.set(true);
  }

  public void putAll(LengthList list) {
    list.getSegmentsList().forEach(it -> put(SegmentId.of(it.getSegment()), it.getLength()));
  }

  public boolean contains(SegmentId segment) {
    return lengths.containsKey(segment);
  }

  /** 0 if nothing is waiting to be recorded. */
  public long lengthOf(SegmentId segment) {
    return lengths.getOrDefault(segment, 0L);
  }

  /** Whether a length has been put since the last call. */
  public boolean takeNews() {
    return news.getAndSet(false);
  }

  public LengthList toList() {
    return toList(_ -> true);
  }

  public LengthList toList(Predicate<HeldCopy> wanted) {
    return LengthList.newBuilder()
        .addAllSegments(
            lengths.entrySet().stream()
                .map(it -> it.getKey().withLength(it.getValue()))
                .filter(wanted)
                .limit(MOST_IN_A_LIST)
                .toList())
        .build();
  }

  /** Takes a leader's answer. A segment that has grown since the report stays. */
  public void markRecorded(List<HeldCopy> reports) {
    reports.forEach(it -> lengths.remove(SegmentId.of(it.getSegment()), it.getLength()));
  }

  boolean hasRoomFor(LengthList more) {
    long added =
        more.getSegmentsList().stream()
            .filter(it -> !lengths.containsKey(SegmentId.of(it.getSegment())))
            .count();
    return lengths.size() + added <= MOST_IN_A_LIST;
  }
}
