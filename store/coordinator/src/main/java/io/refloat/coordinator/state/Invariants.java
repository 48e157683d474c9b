package io.refloat.coordinator.state;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.protocol.StorageLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks an {@link ClusterImage} for the states that would need a human, as listed at the end of
 * docs/internals/hazards.md. It looks at every shard and file, so it does not belong on the core's
 * thread.
 */
public final class Invariants {
  private final ClusterImage image;
  private final List<String> violations = new ArrayList<>();
  private final Map<IncarnationId, ServerState> servers = new HashMap<>();
  private final Map<IncarnationId, RecoveryState> recoveries = new HashMap<>();

  private Invariants(ClusterImage image) {
    this.image = image;
    image.servers().forEach(server -> servers.put(server.incarnation(), server));
    image.recoveries().forEach(recovery -> recoveries.put(recovery.incarnation(), recovery));
  }

  /** One line for each way in which the state contradicts itself. This holds at every moment. */
  public static List<String> violations(ClusterImage image) {
    var check = new Invariants(image);
    check.rangesTileEachTable();
    check.epochsAreUnique();
    image.snapshots().forEach(check::isSound);
    image.shards().forEach(check::hasOwnerOrRecovery);
    check.referencesAreCounted();
    check.noGarbageIsHeld();
    check.deadLogsAreThoseOfBequests();
    image.manifests().forEach(check::isNeeded);

    return check.violations;
  }

  /**
   * One line for each thing that a procedure has left half done. Ask when no procedure is live.
   * Offline shards that are wanted open are not among them: their assignments never rest.
   */
  public static List<String> leftovers(ClusterImage image) {
    var check = new Invariants(image);
    check.expect(image.transfers().isEmpty(), "nobody is running %s", image.transfers());
    image.loads().forEach(it -> check.expect(false, "nobody is running bulk load %d", it.id()));
    for (ShardState shard : image.shards()) {
      boolean wantedOpen =
          shard.goal() instanceof TargetState.Open || shard.goal() instanceof TargetState.OpenOn;
      check.expect(wantedOpen, "%s is wanted %s by nobody", shard.id(), shard.goal());
    }
    for (TableState.Head table : image.tables()) {
      check.expect(
          table.stage() == TableState.Stage.SERVING
              && table.spreadVersion() == table.schema().version(),
          "nobody is finishing %s",
          table);
    }
    for (Snapshot snapshot : image.snapshots()) {
      check.expect(snapshot.isComplete(), "nobody is finishing snapshot %s", snapshot.name());
    }
    for (Drain drain : image.directives().drains()) {
      check.expect(!drain.undoing(), "nobody is undoing the drain of %s", drain.server());
    }
    for (RecoveryState recovery : image.recoveries()) {
      check.expect(
          recovery.stage() == RecoveryState.Stage.ENDED,
          "nobody is recovering %s",
          recovery.incarnation());
    }
    return check.violations;
  }

  private void rangesTileEachTable() {
    Map<TableId, List<ShardState>> byTable =
        image.shards().stream().collect(Collectors.groupingBy(ShardState::table));
    for (TableState.Head table : image.tables()) {
      List<RowKeyRange> ranges =
          byTable.getOrDefault(table.schema().table(), List.of()).stream()
              .map(ShardState::range)
              .sorted(Comparator.comparing(RowKeyRange::start))
              .toList();
      String name = table.schema().name();
      RowKey reached = RowKey.UNBOUNDED;
      boolean ended = false;
      for (RowKeyRange range : ranges) {
        expect(
            !ended && range.start().equals(reached), "%s has a gap or overlap at %s", name, range);
        reached = range.end();
        ended = reached.isUnbounded();
      }
      expect(ended, "%s has no shard after %s", name, reached);
      byTable.remove(table.schema().table());
    }
    expect(byTable.isEmpty(), "there are shards of the unknown tables %s", byTable.keySet());
  }

  private void isSound(Snapshot snapshot) {
    RowKey reached = snapshot.head().range().start();
    List<RowKeyRange> ranges =
        Stream.concat(
                snapshot.stored().manifests().stream()
                    .limit(snapshot.stored().unloaded())
                    .map(SnapshotManifest::range),
                snapshot.parts().stream().map(SnapshotPart::range))
            .toList();
    for (RowKeyRange range : ranges) {
      expect(
          range.start().equals(reached),
          "snapshot %s has a gap or overlap at %s",
          snapshot.name(),
          range);
      reached = range.end();
    }
    expect(
        snapshot.latestEpoch().value() <= image.counters().epoch(),
        "snapshot %s has edits that would outrank new ones",
        snapshot.name());
  }

  private void epochsAreUnique() {
    var seen = new HashSet<AssignmentEpoch>();
    for (ShardState shard : image.shards()) {
      AssignmentEpoch epoch = shard.epoch();
      expect(
          epoch.equals(AssignmentEpoch.NONE)
              || (seen.add(epoch) && epoch.value() <= image.counters().epoch()),
          "%s has %s, which is not its own",
          shard.id(),
          epoch);
    }
  }

  private void hasOwnerOrRecovery(ShardState shard) {
    if (shard.assignment().hasLivingOwner()) {
      ServerState owner = servers.get(shard.server());
      expect(
          owner != null && owner.stage() == ServerState.Stage.LIVE,
          "%s is on %s, which is not live",
          shard.id(),
          shard.server());
    } else if (shard.phase() == Phase.RECOVERING) {
      RecoveryState recovery = recoveries.get(shard.server());
      expect(
          recovery != null && recovery.needsLog() && recovery.orphans().contains(shard.id()),
          "%s waits for a recovery that does not know of it",
          shard.id());
    }
  }

  private void isNeeded(CheckpointRef manifest) {
    ServerState server = servers.get(manifest.server());
    RecoveryState recovery = recoveries.get(manifest.server());
    expect(
        (server != null && !server.isDead())
            || (recovery != null && recovery.needsLog())
            || image.deadLogs().stream()
                .map(FencedWalState::server)
                .anyMatch(manifest.server()::equals),
        "the manifest of %s is kept, though its log is not",
        manifest.server());
  }

  private void referencesAreCounted() {
    var references = new HashMap<String, Integer>();
    FileHolder.allIn(image)
        .flatMap(FileHolder::countedPaths)
        .forEach(path -> references.merge(path, 1, Integer::sum));
    references.forEach(
        (path, count) -> {
          int counted = image.sharedFiles().getOrDefault(path, 1);
          expect(
              count == counted, "%s has %d references, but %d are counted", path, count, counted);
        });
    for (String path : Sets.union(image.sharedFiles().keySet(), image.pinnedFiles())) {
      expect(
          references.containsKey(path),
          "%s is kept, though no shard or snapshot refers to it",
          path);
    }
  }

  private void noGarbageIsHeld() {
    var held = new Holdings(image);
    Set<String> logs =
        held.openServers().stream().map(StorageLayout::serverLog).collect(Collectors.toSet());
    for (String path : image.garbage()) {
      expect(
          !held.named().contains(path) && !logs.contains(path),
          "%s is garbage, but still needed",
          path);
    }
  }

  private void deadLogsAreThoseOfBequests() {
    Set<IncarnationId> kept =
        image.deadLogs().stream().map(FencedWalState::server).collect(Collectors.toSet());
    Set<IncarnationId> needed =
        FileHolder.allIn(image)
            .flatMap(FileHolder::holds)
            .flatMap(
                it ->
                    it instanceof Hold.Edits edits && edits.isCounted()
                        ? Stream.of(edits.server())
                        : Stream.empty())
            .collect(Collectors.toSet());
    expect(kept.equals(needed), "the dead logs are of %s, but bequests name %s", kept, needed);
  }

  @FormatMethod
  private void expect(boolean holds, String violation, Object... arguments) {
    if (!holds) {
      violations.add(violation.formatted(arguments));
    }
  }
}
