package io.refloat.coordinator.tenants;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.protocol.tenants.SpaceLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures, for each limit on space, the files that only its tables' snapshots still have. That
 * reads their manifests, so it is done in the background. The rest is for the core's thread.
 */
final class SnapshotSpace {
  private static final long USUAL_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  /** It takes at most this part of one processor. */
  private static final int PAUSE_PER_WORK = 20;

  private record Holders(String limit, List<Snapshot> snapshots, List<ShardState> shards) {}

  private final Term term;
  private Map<String, Long> bytes = Map.of();
  private boolean hasTried;
  private boolean isMeasuring;
  private boolean isOutdated = true;
  private long dueNanos;
  private long restedNanos;

  SnapshotSpace(Term term) {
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

  void measureIfDue(ClusterState state) {
    long began = term.nanos();
    if (isMeasuring || began - (isOutdated ? restedNanos : dueNanos) < 0) {
      return;
    }
    isOutdated = false;
    List<Holders> all = holdersIn(state);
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

  private static List<Holders> holdersIn(ClusterState state) {
    List<Snapshot> counted =
        state.snapshots().all().stream().filter(SnapshotSpace::counts).toList();
    var all = new ArrayList<Holders>();
    for (SpaceLimit limit : state.rules().getSpacesList()) {
      var space = new TableSpace(state, limit);
      List<Snapshot> own = counted.stream().filter(it -> space.covers(it.table())).toList();
      if (!own.isEmpty()) {
        List<ShardState> shards =
            space.tables().stream().flatMap(it -> it.shards().stream()).map(state::shard).toList();
        all.add(new Holders(limit.getTable(), own, shards));
      }
    }
    return all;
  }

  /**
   * Those for undo go by themselves, and a deletion must free space. Those with a colon in their
   * names last only while a backup is copied.
   */
  private static boolean counts(Snapshot snapshot) {
    return !snapshot.head().isForUndo() && !snapshot.name().contains(":");
  }

  private Map<String, Long> measure(List<Holders> all) {
    var manifests = new ManifestFiles(term.storage());
    var measured = new HashMap<String, Long>();
    for (Holders holders : all) {
      var sizes = new HashMap<String, Long>();
      holders.snapshots.stream()
          .flatMap(manifests::partsOf)
          .flatMap(part -> part.contents().files().stream())
          .forEach(file -> sizes.put(file.path(), file.bytes()));
      holders.shards.forEach(it -> it.contents().files().forEach(f -> sizes.remove(f.path())));
      measured.put(holders.limit, sizes.values().stream().mapToLong(Long::longValue).sum());
    }
    return measured;
  }
}
