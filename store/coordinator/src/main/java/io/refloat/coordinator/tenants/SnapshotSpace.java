package io.refloat.coordinator.tenants;

import com.google.common.math.LongMath;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.procedure.View;
import io.refloat.protocol.tenants.SpaceLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Measures, for each limit on space, the files that only its tables' snapshots still have. That
 * reads their manifests, so it is done in the background. The rest is for the core's thread.
 */
final class SnapshotSpace {
  private static final long USUAL_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  /** It takes at most this part of one processor. */
  private static final int PAUSE_PER_WORK = 20;

  /**
   * Undo is free up to so many times the limit, so that a deletion makes room. The rest counts, or
   * a tenant could fill the disks by deleting and writing again.
   */
  private static final int FREE_UNDO = 3;

  private record Holders(
      SpaceLimit limit, List<Snapshot> snapshots, List<Snapshot> undo, List<ShardState> shards) {}

  private final Term term;
  private final Function<View<?>, Set<String>> ownersBackups;
  private Map<String, Long> bytes = Map.of();
  private boolean hasTried;
  private boolean isMeasuring;
  private boolean isOutdated = true;
  private long dueNanos;
  private long restedNanos;

  SnapshotSpace(Term term, Function<View<?>, Set<String>> ownersBackups) {
    this.ownersBackups = ownersBackups;
    this.term = term;
    restedNanos = term.nanos();
  }

  long bytesOf(SpaceLimit limit) {
    return bytes.getOrDefault(limit.getTable(), 0L);
  }

  boolean hasTried() {
    return hasTried;
  }

  void outdate() {
    isOutdated = true;
  }

  void measureIfDue(View<ClusterState> view) {
    long began = term.nanos();
    if (isMeasuring || began - (isOutdated ? restedNanos : dueNanos) < 0) {
      return;
    }
    isOutdated = false;
    List<Holders> all = holdersIn(view.state(), ownersBackups.apply(view));
    if (all.isEmpty()) {
      end(new CallResult.Replied<>(Map.of()), began);
    } else {
      isMeasuring = true;
      term.inBackground("snapshot-space", () -> measure(all), (_, result) -> end(result, began));
    }
  }

  /** A manifest that has just been deleted, or is lost, leaves the last figures as they are. */
  private void end(CallResult<Map<String, Long>> result, long beganNanos) {
    if (result instanceof CallResult.Replied<Map<String, Long>>(var measured)) {
      bytes = measured;
    }
    long now = term.nanos();
    restedNanos = now + (now - beganNanos) * PAUSE_PER_WORK;
    dueNanos = restedNanos + USUAL_PAUSE_NANOS;
    isMeasuring = false;
    hasTried = true;
  }

  private static List<Holders> holdersIn(ClusterState state, Set<String> ofOwnersBackups) {
    List<Snapshot> counted =
        state.snapshots().all().stream()
            .filter(it -> isOperators(it) || ofOwnersBackups.contains(it.name()))
            .toList();
    var all = new ArrayList<Holders>();
    for (SpaceLimit limit : state.rules().getSpacesList()) {
      var space = new TableSpace(state, limit);
      List<Snapshot> own = counted.stream().filter(it -> space.covers(it.table())).toList();
      List<Snapshot> undo = undoThatMayCount(space);
      if (!own.isEmpty() || !undo.isEmpty()) {
        List<ShardState> shards =
            space.tables().stream().flatMap(it -> it.shards().stream()).map(state::shard).toList();
        all.add(new Holders(limit, own, undo, shards));
      }
    }
    return all;
  }

  /** Those with a colon in their names last only while a backup is copied. */
  private static boolean isOperators(Snapshot snapshot) {
    return !snapshot.head().isForUndo() && !snapshot.name().contains(":");
  }

  /** None if even their listed sizes, in which a shared file counts for each, are free. */
  private static List<Snapshot> undoThatMayCount(TableSpace space) {
    List<Snapshot> undo =
        space.state().snapshots().forUndo().stream()
            .filter(it -> space.covers(it.table()))
            .toList();
    long listed = undo.stream().mapToLong(it -> it.totals().storedBytes()).sum();
    return listed > freeUndoOf(space.limit()) ? undo : List.of();
  }

  private static long freeUndoOf(SpaceLimit limit) {
    return LongMath.saturatedMultiply(limit.getBytes(), FREE_UNDO);
  }

  private Map<String, Long> measure(List<Holders> all) {
    var manifests = new ManifestFiles(term.storage());
    var measured = new HashMap<String, Long>();
    for (Holders holders : all) {
      var seen = new HashSet<String>();
      holders.shards.forEach(it -> it.contents().files().forEach(file -> seen.add(file.path())));
      long kept = bytesOfFurtherFiles(holders.snapshots, seen, manifests);
      long undo = bytesOfFurtherFiles(holders.undo, seen, manifests);
      measured.put(holders.limit.getTable(), kept + Math.max(undo - freeUndoOf(holders.limit), 0));
    }
    return measured;
  }

  /** Of the files that are not among the {@code seen} paths, to which it adds them. */
  private static long bytesOfFurtherFiles(
      List<Snapshot> snapshots, Set<String> seen, ManifestFiles manifests) {
    return snapshots.stream()
        .flatMap(manifests::partsOf)
        .flatMap(part -> part.contents().files().stream())
        .mapToLong(file -> seen.add(file.path()) ? file.bytes() : 0)
        .sum();
  }
}
