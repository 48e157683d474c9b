package io.refloat.coordinator.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's rows as they once were: references to its files, which are counted as a shard's are. It
 * grows in order of key until it is complete. Being immutable, it can be handed to another thread.
 *
 * @param parts in order of key, with no gap
 * @param latestEpoch no cell or horizon in it is of a later one
 * @param totals of the parts
 */
public record Snapshot(
    SnapshotHead head, List<SnapshotPart> parts, AssignmentEpoch latestEpoch, Totals totals) {
  /** What a head takes in memory, as so many references. */
  private static final int WEIGHT_OF_HEAD = 8;

  /** The keys for which the memory of one reference has room. */
  private static final int KEY_BYTES_PER_REFERENCE = 1_536;

  /** The same for returned ranges and attributes, which are copied several times for an image. */
  private static final int SCHEMA_BYTES_PER_REFERENCE = 128;

  /**
   * Kept up as it grows, so that asking costs nothing.
   *
   * @param keyWeight what its long keys take in memory, as so many references
   * @param storedBytes of its files, each counted once; 0 until it is complete
   */
  public record Totals(long references, long keyWeight, long storedBytes, boolean damaged) {}

  /** One that has no parts yet. */
  public static Snapshot empty(SnapshotHead head) {
    return new Snapshot(head, List.of(), AssignmentEpoch.NONE, new Totals(0, 0, 0, false));
  }

  public String name() {
    return head.name();
  }

  /** The name that its table had. */
  public String table() {
    return head.schema().name();
  }

  public boolean isComplete() {
    return !parts.isEmpty() && reached().equals(head.range().end());
  }

  /** Below which a table that is made of it is not merged. */
  int leastShards() {
    return head.leastShards() == 0 ? parts.size() : Math.min(head.leastShards(), parts.size());
  }

  /** Where its next part would begin. */
  public RowKey reached() {
    return parts.isEmpty() ? head.range().start() : parts.getLast().range().end();
  }

  /** Whether an operator has given up one of its files as lost, or part of a log that it needs. */
  public boolean isDamagedIn(ClusterState state) {
    return totals.damaged()
        || (state.hasLogWithHoles()
            && bequests()
                .flatMap(it -> state.deadLog(it.server()).stream())
                .anyMatch(FencedWalState::hasHoles));
  }

  /** Whether sorted files hold all of it. One that is kept for undo may also refer to dead logs. */
  public boolean isFlushed() {
    return bequests().findAny().isEmpty();
  }

  public Stream<UnflushedWalRef> bequests() {
    return parts.stream().flatMap(part -> part.contents().bequests().stream());
  }

  /** The memory that it takes in a coordinator, as so many references to files. */
  public long weight() {
    return totals.references()
        + totals.keyWeight()
        + WEIGHT_OF_HEAD
        + head.schema().families().size()
        + (ReturningRows.bytesOfRanges(head.schema()) + head.schema().settings().bytes())
            / SCHEMA_BYTES_PER_REFERENCE
        + parts.size();
  }

  /** Every reference to a sorted file, so a file may come more than once. */
  public Stream<SortedFileRef> files() {
    return filesOf(parts);
  }

  /** With further parts, none of which has anything from after the epoch {@code latest}. */
  public Snapshot plus(List<SnapshotPart> more, AssignmentEpoch latest) {
    var all = new ArrayList<SnapshotPart>(parts.size() + more.size());
    all.addAll(parts);
    all.addAll(more);
    var grown = new Snapshot(head, Collections.unmodifiableList(all), latest, totals);
    var sum =
        new Totals(
            totals.references() + filesOf(more).count(),
            totals.keyWeight() + more.stream().mapToLong(Snapshot::keyWeightOf).sum(),
            grown.isComplete() ? grown.countBytes() : 0,
            totals.damaged() || filesOf(more).anyMatch(SortedFileRef::givenUp));
    return new Snapshot(head, grown.parts, latest, sum);
  }

  Snapshot expiringAt(long micros) {
    return new Snapshot(head.expiringAt(micros), parts, latestEpoch, totals);
  }

  Snapshot givingUp(List<String> paths) {
    List<SnapshotPart> marked =
        parts.stream()
            .map(it -> new SnapshotPart(it.range(), it.contents().givingUp(paths, latestEpoch)))
            .toList();
    return empty(head).plus(marked, latestEpoch);
  }

  /** A part shares its end with the next, and both keys with the files that cover all of it. */
  private static long keyWeightOf(SnapshotPart part) {
    return part.range().start().bytes().length / KEY_BYTES_PER_REFERENCE
        + part.contents().files().stream()
            .filter(it -> !it.range().equals(part.range()))
            .mapToLong(it -> it.range().keyBytes() / KEY_BYTES_PER_REFERENCE)
            .sum();
  }

  private long countBytes() {
    var sizes = new HashMap<String, Long>();
    files().forEach(file -> sizes.put(file.path(), file.bytes()));
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Stream<SortedFileRef> filesOf(List<SnapshotPart> parts) {
    return parts.stream().flatMap(part -> part.contents().files().stream());
  }
}
