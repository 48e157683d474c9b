package io.refloat.coordinator.gc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.RoomOutlook;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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

  /** Counting files takes the core's time, so it rests after a count that found nothing to free. */
  private static final Duration REST = Duration.ofSeconds(5);

  /** Freed space takes a while to show, so each round frees this part of what is kept. */
  private static final int PARTS = 4;

  /** Those below this part of the average stay, and hold no more than that part together. */
  private static final int NEGLIGIBLE = 10;

  private final boolean isSuccessor;
  private @Nullable AbsenceGrace grace;
  private Duration shortSince = Duration.ZERO;
  private Duration restsUntil = Duration.ZERO;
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

  /** Call it every round, with the engine's clock. */
  List<Snapshot> cure(StorageSpace space, ClusterState state, Duration now) {
    if (!wasShort) {
      shortSince = now;
    }
    wasShort = !isExcused(space, state, now) && (space.isShort() || space.isFull());
    Collection<Snapshot> kept = state.snapshots().forUndo();
    if (!wasShort || kept.isEmpty() || now.minus(shortSince).compareTo(patienceWith(space)) < 0) {
      givingWay = ImmutableMultiset.of();
      return List.of();
    }
    if (now.compareTo(restsUntil) < 0) {
      return List.of();
    }
    List<Snapshot> complete = kept.stream().filter(Snapshot::isComplete).toList();
    Multiset<String> references = referencesOf(complete);
    Stream<Snapshot> stalled =
        kept.stream()
            .filter(it -> space.isFull() && !it.isComplete())
            .filter(it -> now.minus(it.head().clock()).compareTo(STALLED) >= 0);
    List<Snapshot> due =
        Stream.concat(stalled, worthDeleting(complete, references, space, state).stream()).toList();
    givingWay = due.isEmpty() && space.isFull() ? references : ImmutableMultiset.of();
    restsUntil = due.isEmpty() ? now.plus(REST) : now;
    return due;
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

  private static Duration patienceWith(StorageSpace space) {
    return space.isFull() ? LASTING_IF_FULL : LASTING;
  }

  /** As many of the first as it takes for their sizes to add up to {@code wanted}. */
  static List<Snapshot> oldest(
      Stream<Snapshot> snapshots, long wanted, ToLongFunction<Snapshot> size) {
    var freed = new AtomicLong();
    return snapshots.takeWhile(it -> freed.getAndAdd(size.applyAsLong(it)) < wanted).toList();
  }

  private static List<Snapshot> worthDeleting(
      List<Snapshot> kept, Multiset<String> references, StorageSpace space, ClusterState state) {
    Map<String, Long> held = bytesHeldBy(kept, references, state);
    ToLongFunction<Snapshot> bytes = it -> held.getOrDefault(it.name(), 0L);
    long total = kept.stream().mapToLong(bytes).sum();
    // No more than a server may leave unflushed is worth giving up only on full disks.
    long wanted =
        space.isFull()
            ? total - Math.min(space.unflushedBytes(), StorageSpace.SMALL_FILE_BYTES)
            : Math.min(total - space.unflushedBytes(), total / PARTS);
    return oldest(
        kept.stream().filter(it -> bytes.applyAsLong(it) > total / kept.size() / NEGLIGIBLE),
        wanted,
        bytes);
  }

  private static Multiset<String> referencesOf(List<Snapshot> snapshots) {
    Multiset<String> references = HashMultiset.create();
    snapshots.stream()
        .flatMap(it -> new FileHolder.OfSnapshot(it).countedPaths())
        .forEach(references::add);
    return references;
  }

  /** By each one's name, the bytes of the files and dead logs that only these refer to. */
  private static Map<String, Long> bytesHeldBy(
      List<Snapshot> snapshots, Multiset<String> references, ClusterState state) {
    var held = new HashMap<String, Long>();
    for (Snapshot snapshot : snapshots) {
      var counted = new HashSet<String>();
      Predicate<String> counts =
          path -> state.files().references(path) == references.count(path) && counted.add(path);
      long ofFiles =
          snapshot
              .files()
              .filter(it -> counts.test(it.path()))
              .mapToLong(SortedFileRef::bytes)
              .sum();
      long ofLogs =
          snapshot
              .bequests()
              .filter(it -> counts.test(it.log()))
              .mapToLong(it -> bytesInStorage(it, state))
              .sum();
      held.put(snapshot.name(), ofFiles + ofLogs);
    }
    return held;
  }

  /** The size of what a server has split ahead is not recorded, so each file counts as small. */
  private static long bytesInStorage(UnflushedWalRef edits, ClusterState state) {
    int ahead = state.manifests().of(edits.server()).map(it -> it.files().size()).orElse(0);
    return state
        .deadLog(edits.server())
        .filter(log -> !log.isHandover())
        .map(log -> log.tailBytes() + ahead * StorageSpace.SMALL_FILE_BYTES)
        .orElse(0L);
  }
}
