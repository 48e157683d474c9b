package io.refloat.fileservice.catalog.state;

import io.refloat.environment.Feature;
import io.refloat.fileservice.catalog.state.CatalogState.Generation;
import io.refloat.fileservice.catalog.state.NamespaceEntry.StoredFile;
import io.refloat.fileservice.catalog.state.NamespaceEntry.StoredLog;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.AdvanceGenerationRequest;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.Segment;
import io.refloat.protocol.files.group.SnapshotBlock;
import io.refloat.protocol.files.group.SnapshotBlock.Name;
import io.refloat.protocol.files.group.SnapshotBlock.Totals;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as it was at one moment, read out as the blocks of a snapshot while the catalog goes
 * on changing. A catalog has at most one at a time.
 */
public final class FrozenState implements AutoCloseable {
  private static final int ENTRIES_PER_BLOCK = 1000;

  private final Namespace namespace;
  private @Nullable Totals totals;

  /** Must be called between two changes. It takes no time that grows with the number of files. */
  public FrozenState(CatalogState state) {
    this.namespace = state.namespace();
    this.totals = totalsOf(state);
    namespace.freeze();
  }

  /** The next block, or null after the last. Any one thread may call this. */
  public @Nullable SnapshotBlock nextBlock() {
    var block = SnapshotBlock.newBuilder();
    if (totals != null) {
      block.setTotals(totals);
      totals = null;
    }
    namespace.readFrozenEntries(ENTRIES_PER_BLOCK).forEach(entry -> block.addNames(nameOf(entry)));
    namespace.readFrozenDropped(ENTRIES_PER_BLOCK).forEach(id -> block.addDropped(id.toProto()));
    boolean empty = !block.hasTotals() && block.getNamesCount() + block.getDroppedCount() == 0;
    return empty ? null : block.build();
  }

  @Override
  public void close() {
    namespace.thaw();
  }

  /** Builds the catalog again from its blocks, which are parsed on all processors. */
  public static <B> CatalogState restore(Stream<B> blocks, Function<B, SnapshotBlock> parser) {
    int processors = Runtime.getRuntime().availableProcessors();
    List<Part> parts =
        blocks.gather(Gatherers.mapConcurrent(processors, parser.andThen(Part::of))).toList();
    int names = parts.stream().mapToInt(part -> part.entries().size()).sum();
    CatalogState state = stateOf(parts.getFirst().totals(), names);
    state
        .namespace()
        .restore(
            parts.stream().flatMap(part -> part.entries().stream()).toList(),
            parts.stream().flatMap(part -> part.dropped().stream()).toList());
    return state;
  }

  private record Part(
      Totals totals, List<Map.Entry<String, NamespaceEntry>> entries, List<SegmentId> dropped) {
    static Part of(SnapshotBlock block) {
      return new Part(
          block.getTotals(),
          block.getNamesList().stream()
              .map(name -> Map.entry(name.getPath(), entryOf(name)))
              .toList(),
          block.getDroppedList().stream().map(SegmentId::of).toList());
    }
  }

  private static Totals totalsOf(CatalogState state) {
    var totals =
        Totals.newBuilder()
            .setFirstEra(state.namespace().firstEra())
            .setEra(state.namespace().era())
            .setNames(state.namespace().size())
            .setNodesVersion(state.nodes().version())
            .setCopysets(state.copysets().toProto())
            .addAllUnheard(state.unheard().all())
            .setRepair(state.repairPolicy().toProto());
    boolean datesNodes = VersionCounter.versionIn(state).allows(Feature.SEGMENTS_DATE_THEIR_WRITER);
    for (NodeRecord node : state.nodes().all()) {
      totals.addNodes(datesNodes ? CatalogWire.of(node, state.nodes()) : CatalogWire.of(node));
      Duration absence = state.absenceOf(node.name());
      if (absence.isPositive()) {
        totals
            .addAbsencesBuilder()
            .setNode(node.name())
            .setMillis(absence.toMillis())
            .setAnsweredAt(absence.minus(state.silenceOf(node.name())).toMillis());
      }
    }
    state
        .generations()
        .forEach(
            (counter, generation) ->
                totals
                    .addGenerationsBuilder()
                    .setCounter(counter)
                    .setExpected(generation.value() - 1)
                    .setCaller(generation.winner()));
    return totals.build();
  }

  private static CatalogState stateOf(Totals totals, int names) {
    var generations = new HashMap<String, Generation>();
    for (AdvanceGenerationRequest last : totals.getGenerationsList()) {
      generations.put(last.getCounter(), new Generation(last.getExpected() + 1, last.getCaller()));
    }
    var state =
        new CatalogState(
            new IdRegister(totals.getFirstEra(), totals.getEra(), names),
            nodesOf(totals),
            generations);
    state.setCopysets(new Copysets(totals.getCopysets()));
    state.setRepair(totals.getRepair());
    totals.getUnheardList().forEach(state.unheard()::add);
    for (SnapshotBlock.Absence absence : totals.getAbsencesList()) {
      state.addAbsence(absence.getNode(), Duration.ofMillis(absence.getAnsweredAt()));
      state.endSilence(absence.getNode());
      state.addAbsence(
          absence.getNode(), Duration.ofMillis(absence.getMillis() - absence.getAnsweredAt()));
    }
    return state;
  }

  private static NodeTable nodesOf(Totals totals) {
    long version = totals.getNodesVersion();
    var nodes = new TreeMap<String, NodeRecord>();
    var since = new HashMap<String, Long>();
    for (NodeInfo node : totals.getNodesList()) {
      nodes.put(node.getName(), CatalogWire.from(node));
      since.put(node.getName(), node.getAliveSince() == 0 ? version : node.getAliveSince());
    }
    return new NodeTable(version, Collections.unmodifiableNavigableMap(nodes), List.of(), since);
  }

  private static Name nameOf(Map.Entry<String, NamespaceEntry> entry) {
    var name = Name.newBuilder().setPath(entry.getKey());
    switch (entry.getValue()) {
      case StoredFile file -> name.setFile(CatalogWire.of(file.content()));
      case StoredLog log -> {
        name.setLog(CatalogWire.of(log));
        log.openSegments().stream()
            .filter(Open::abandoned)
            .forEach(segment -> name.addAbandoned(segment.id().toProto()));
      }
    }
    return name.build();
  }

  private static NamespaceEntry entryOf(Name name) {
    if (name.hasFile()) {
      return new StoredFile(CatalogWire.sealed(name.getFile()));
    }
    Log log = name.getLog();
    List<StoredSegment> segments =
        log.getSegmentsList().stream().map(segment -> segmentOf(segment, name)).toList();
    return new StoredLog(SegmentId.of(log.getId()), log.getFenced(), log.getFirst(), segments);
  }

  private static StoredSegment segmentOf(Segment segment, Name name) {
    if (segment.hasSealed()) {
      return CatalogWire.sealed(segment);
    }
    Open open = CatalogWire.open(segment);
    return name.getAbandonedList().contains(segment.getId()) ? open.abandon() : open;
  }
}
