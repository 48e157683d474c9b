package io.refloat.procedure.log;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.StateSources.Logs;
import io.refloat.procedure.log.StateSources.Start;
import io.refloat.storage.CopyMap;
import io.refloat.storage.CopyMap.HeldRange;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the state has come to depend on the nodes of one segment, from where its logs
 * and snapshots lie now. For one thread; calls block.
 */
public final class ExposureSurvey {
  private static final Logger log = LoggerFactory.getLogger(ExposureSurvey.class);

  /**
   * The state would be lost with these nodes.
   *
   * @param isGrowing whether both logs are still being written there
   * @param isCurable whether enough nodes are fit to hold it otherwise
   */
  public record Exposure(List<String> nodes, boolean isGrowing, boolean isCurable) {
    @Override
    public String toString() {
      return "the coordinators' state would be lost with the disks of "
          + String.join(", ", nodes)
          + (isCurable ? "" : ", and too few other nodes of storage are healthy and have room");
    }
  }

  private final Environment environment;
  private final SharedStorage storage;
  private final CopyMap copies;
  private final ProcedureLogPaths layout;
  private final Map<ProcedureLogPaths.Snapshot, ProcedureLogPosition> positions = new HashMap<>();

  private ExposureSurvey(
      Environment environment, SharedStorage storage, CopyMap copies, ProcedureLogPaths layout) {
    this.environment = environment;
    this.storage = storage;
    this.copies = copies;
    this.layout = layout;
  }

  /** Nothing for storage that does not say where its copies lie. */
  public static Optional<ExposureSurvey> of(
      Environment environment, SharedStorage storage, ProcedureLogPaths layout) {
    return storage
        .copyMap()
        .map(copies -> new ExposureSurvey(environment, storage, copies, layout));
  }

  /** Nothing is promised, and so nothing found, with no twin or no more nodes than copies. */
  public Optional<Exposure> look(long activeGeneration) {
    if (!copies.hasMoreNodesThanCopies() || !layout.twins(storage).contains(activeGeneration)) {
      return Optional.empty();
    }
    StateSources sources = sources(activeGeneration);
    return sources
        .fatalNodes()
        .map(
            nodes ->
                new Exposure(
                    nodes,
                    sources.areLogsGrowingTogether(),
                    copies.fitNodeCount() > CopyMap.COPIES));
  }

  private StateSources sources(long activeGeneration) {
    var starts = new ArrayList<Start>();
    if (layout.logs(storage).contains(1L)) {
      starts.add(new Start(ProcedureLogPosition.START, List.of()));
    }
    List<ProcedureLogPaths.Snapshot> snapshots = layout.snapshotsOfEveryForm(storage);
    positions.keySet().retainAll(snapshots);
    snapshots.forEach(snapshot -> startAt(snapshot).ifPresent(starts::add));
    long oldest =
        starts.stream()
            .mapToLong(start -> Math.max(start.position().generation(), 1))
            .reduce(activeGeneration, Math::min);
    var generations = new TreeMap<Long, Logs>();
    for (long each = oldest; each <= activeGeneration; each++) {
      generations.put(
          each, new Logs(copies.rangesOf(layout.log(each)), copies.rangesOf(layout.twin(each))));
    }
    return new StateSources(starts, generations);
  }

  /** Nothing for a snapshot that is unfinished, or cannot be read. */
  private Optional<Start> startAt(ProcedureLogPaths.Snapshot snapshot) {
    List<HeldRange> parts = copies.rangesOf(snapshot.path());
    if (parts.isEmpty() || parts.stream().anyMatch(it -> it.isOpen() || it.nodes().isEmpty())) {
      return Optional.empty();
    }
    try {
      ProcedureLogPosition position = positions.get(snapshot);
      if (position == null) {
        var blocks = snapshot.form().read(storage, snapshot.path(), environment);
        position = SnapshotHeader.read(blocks, snapshot.index()).position();
        positions.put(snapshot, position);
      }
      return Optional.of(new Start(position, parts));
    } catch (IOException | StorageException e) {
      log.debug("Not counting on the snapshot {}: {}", snapshot.path(), e.getMessage());
      return Optional.empty();
    }
  }
}
