package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The snapshots of all tables, with those that are still being taken. */
public final class SnapshotRegistry {
  /**
   * The most that their {@linkplain Snapshot#weight weights} may add up to. Every coordinator holds
   * that in memory, and reads it when it starts.
   */
  public static final long MOST_WEIGHT =
      Math.min(Runtime.getRuntime().maxMemory() >> 11, 3_000_000);

  private final NavigableMap<String, Snapshot> byName = new TreeMap<>();
  private final Map<SnapshotHead, Snapshot> forUndo =
      new TreeMap<>(
          Comparator.comparing(SnapshotHead::clock)
              .thenComparingLong(head -> head.schema().table().value())
              .thenComparing(SnapshotHead::name));
  private final Set<SnapshotHead> expiring =
      new TreeSet<>(
          Comparator.comparingLong(SnapshotHead::expiresMicros).thenComparing(SnapshotHead::name));
  private final Map<String, Snapshot> unsettled = new LinkedHashMap<>();
  private final Set<SnapshotManifest> discarded = new LinkedHashSet<>();
  private long weight;
  private long undoWeight;

  public Optional<Snapshot> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  /** In order of name, from {@code first} on. */
  public Collection<Snapshot> from(String first) {
    return Collections.unmodifiableCollection(byName.tailMap(first).values());
  }

  /** In order of name. */
  public Collection<Snapshot> all() {
    return from("");
  }

  /** Those that are kept only for undo, oldest first. */
  public Collection<Snapshot> forUndo() {
    return Collections.unmodifiableCollection(forUndo.values());
  }

  /** Those that have been given a time to expire, the earliest first. */
  public Collection<SnapshotHead> expiring() {
    return Collections.unmodifiableSet(expiring);
  }

  /** Those that have parts in memory, or are to have. The one that changed last comes last. */
  public Collection<Snapshot> unsettled() {
    return Collections.unmodifiableCollection(unsettled.values());
  }

  /**
   * The manifests of deleted snapshots, oldest first. Each goes on holding its files until a search
   * has found which of them no other manifest names.
   */
  public Set<SnapshotManifest> discarded() {
    return Collections.unmodifiableSet(discarded);
  }

  /** Every manifest that holds files. */
  public Stream<SnapshotManifest> manifests() {
    return Stream.concat(all().stream().flatMap(it -> it.stored().readable()), discarded.stream());
  }

  void discard(SnapshotManifest manifest) {
    discarded.add(manifest);
  }

  void forget(SnapshotManifest manifest) {
    if (!discarded.remove(manifest)) {
      throw new IllegalStateException(manifest.path() + " would let go of its files twice");
    }
  }

  public long weight() {
    return weight;
  }

  /** The weight that more snapshots could have. */
  public long room() {
    return MOST_WEIGHT - weight;
  }

  /** The same for undo, which leaves a quarter alone so that no run of deletions stops backups. */
  public long roomForUndo() {
    return Math.min(room(), MOST_WEIGHT - MOST_WEIGHT / 4 - undoWeight);
  }

  Snapshot get(String name) {
    return requireNonNull(byName.get(name), "unknown snapshot");
  }

  /** Replaces any of the same name. */
  void put(Snapshot snapshot) {
    named(snapshot.name()).ifPresent(this::remove);
    byName.put(snapshot.name(), snapshot);
    weight += snapshot.weight();
    if (!snapshot.parts().isEmpty() || snapshot.residence() != Snapshot.Residence.IN_STORAGE) {
      unsettled.put(snapshot.name(), snapshot);
    }
    if (snapshot.head().expiresMicros() != 0) {
      expiring.add(snapshot.head());
    }
    if (snapshot.head().isForUndo()) {
      forUndo.put(snapshot.head(), snapshot);
      undoWeight += snapshot.weight();
    }
  }

  void remove(Snapshot snapshot) {
    byName.remove(snapshot.name());
    unsettled.remove(snapshot.name());
    expiring.remove(snapshot.head());
    weight -= snapshot.weight();
    if (forUndo.remove(snapshot.head()) != null) {
      undoWeight -= snapshot.weight();
    }
  }
}
