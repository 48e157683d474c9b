package io.refloat.coordinator.gc;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RoomOutlook;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the snapshots for undo that give way to a lack of room: one that lasts, and that they
 * ease.
 */
final class DiskShortage {
  /** Short, so that room is made before disks are full and writes are refused. */
  private static final Duration LASTING = Duration.ofSeconds(5);

  /**
   * Whatever has filled disks faster than that, such as a compaction, may be about to free them.
   */
  private static final Duration LASTING_IF_FULL = Duration.ofSeconds(20);

  /** A snapshot that takes this long on full disks waits for a flush that has no room. */
  private static final Duration STALLED = Duration.ofSeconds(5);

  /** Freed space takes a while to show, so each round frees this part of what is kept. */
  private static final int PARTS = 4;

  /** Those below this part of the average stay, and hold no more than that part together. */
  private static final int NEGLIGIBLE = 10;

  private final boolean isSuccessor;
  private @Nullable AbsenceGrace grace;
  private Duration shortSince = Duration.ZERO;

  private boolean wasShort;

  /** Of undo snapshots, as of the last count, if that left them all in place. */
  private Multiset<String> givingWay = ImmutableMultiset.of();

  DiskShortage(boolean isSuccessor) {
    this.isSuccessor = isSuccessor;
  }

  /** As {@link AbsenceGrace#witnessed}. */
  void witnessed(int seen, int doubted) {
    if (grace != null) {
      grace.witnessed(seen, doubted);
    }
  }

  /** Whether the shortage has lasted. Call it every round, with the engine's clock. */
  boolean callsForUndo(StorageSpace space, ClusterState state, Duration now) {
    if (!wasShort) {
      shortSince = now;
    }
    wasShort = !isExcused(space, state, now) && (space.isShort() || space.isFull());
    boolean calls =
        wasShort
            && !state.snapshots().forUndo().isEmpty()
            && now.minus(shortSince).compareTo(space.isFull() ? LASTING_IF_FULL : LASTING) >= 0;
    givingWay = calls ? givingWay : ImmutableMultiset.of();
    return calls;
  }

  /** Those that are still being taken, and wait for a flush that has no room. */
  static List<Snapshot> stalled(StorageSpace space, ClusterState state, Duration now) {
    return state.snapshots().forUndo().stream()
        .filter(it -> space.isFull() && !it.isComplete())
        .filter(it -> now.minus(it.head().clock()).compareTo(STALLED) >= 0)
        .toList();
  }

  /**
   * Those that are to go now. On full disks it passes over one that is in use, since its operation
   * may be waiting for the room that the others hold.
   */
  List<Snapshot> choose(
      UndoSizes sizes, StorageSpace space, ClusterState state, Predicate<Snapshot> isInUse) {
    List<Snapshot> measured =
        state.snapshots().forUndo().stream()
            .filter(it -> sizes.bytes().containsKey(it.name()))
            .toList();
    List<Snapshot> due = worthDeleting(measured, sizes.bytes(), space);
    givingWay = due.isEmpty() && space.isFull() ? sizes.references() : ImmutableMultiset.of();
    return space.isFull() && due.stream().anyMatch(isInUse)
        ? worthDeleting(measured.stream().filter(isInUse.negate()).toList(), sizes.bytes(), space)
        : due;
  }

  /** As {@link RoomOutlook#referencesThatGiveWay}. */
  int referencesThatGiveWay(String path) {
    return givingWay.count(path);
  }

  /** Whether no flush has room, and no node's absence may be the reason. */
  boolean rulesOutFlushes(StorageSpace space, ClusterState state, Duration now) {
    return !isExcused(space, state, now) && space.level() == StorageSpace.Level.EXHAUSTED;
  }

  /** Takes note of the space, and returns what a successor would have to know. */
  RoomRecord observe(StorageSpace space, ClusterState state, Duration now) {
    if (grace == null) {
      grace = new AbsenceGrace(state.room(), isSuccessor, now);
    }
    return grace.observe(space, now);
  }

  /** Whether a node's absence may be the reason for a shortage. */
  boolean isExcused(StorageSpace space, ClusterState state, Duration now) {
    return observe(space, state, now).excusedSince().isPresent();
  }

  /** As many of the first as it takes for their sizes to add up to {@code wanted}. */
  static List<Snapshot> oldest(
      Stream<Snapshot> snapshots, long wanted, ToLongFunction<Snapshot> size) {
    var freed = new AtomicLong();
    return snapshots.takeWhile(it -> freed.getAndAdd(size.applyAsLong(it)) < wanted).toList();
  }

  private static List<Snapshot> worthDeleting(
      List<Snapshot> kept, Map<String, Long> held, StorageSpace space) {
    ToLongFunction<Snapshot> bytes = it -> held.getOrDefault(it.name(), 0L);
    long total = kept.stream().mapToLong(bytes).sum();
    // No more than a server may leave unflushed is worth giving up only on full disks.
    long spared =
        Math.min(space.unflushedBytes(), space.isFull() ? StorageSpace.SMALL_FILE_BYTES : total);
    long wanted = Math.min(total - spared, total / PARTS);
    return oldest(
        kept.stream().filter(it -> bytes.applyAsLong(it) > total / kept.size() / NEGLIGIBLE),
        wanted,
        bytes);
  }
}
