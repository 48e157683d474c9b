package io.refloat.drill.simulated.files;

import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.group.Command;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks behind the catalog, at the disks. The listed copies that a segment really has may become
 * fewer only when a disk is harmed, and never through anything that repair or balancing does. A
 * client would notice such a loss only after two more.
 */
final class CopyAudit {
  private static final Duration EVERY = Duration.ofMillis(500);

  private final SimulatedFileService service;
  private final CatalogState committed = new CatalogState();

  /** The processes that each open segment's nodes ran when it was first seen. */
  private Map<SegmentId, List<SimulatedNode>> creators = Map.of();

  private Map<SegmentId, Long> lastCounts = Map.of();
  private int applied;
  private int tamperings;

  private CopyAudit(SimulatedFileService service) {
    this.service = service;
  }

  /** Goes on until the simulation ends, which it does if the audit fails. */
  static CopyAudit start(SimulatedFileService service) {
    var audit = new CopyAudit(service);
    service.simulation.driver().start("audit", audit::run);
    return audit;
  }

  /** Whether some open segment may have been written to, and lies in fewer than three racks. */
  boolean seesNarrowSegmentInUse() {
    catchUp();
    return openSegments().anyMatch(open -> !open.unused() && racksOf(open) < 3);
  }

  /**
   * Those with an open segment that may have been written to, all of whose nodes have restarted.
   */
  Set<String> logsWithoutWitness() {
    catchUp();
    return openSegments()
        .filter(it -> !it.unused() && Collections.disjoint(creatorsOf(it), processesOf(it)))
        .map(it -> Objects.requireNonNull(committed.namespace().pathOf(it.id())))
        .collect(Collectors.toSet());
  }

  private Stream<Open> openSegments() {
    return committed.namespace().list("", "", Integer.MAX_VALUE).stream()
        .flatMap(named -> named.getValue().segments().stream())
        .filter(Open.class::isInstance)
        .map(Open.class::cast);
  }

  private List<SimulatedNode> creatorsOf(Open segment) {
    return creators.getOrDefault(segment.id(), processesOf(segment));
  }

  private List<SimulatedNode> processesOf(Open segment) {
    return hostsOf(segment).map(StorageHost::process).toList();
  }

  private Stream<FileNodeHost> hostsOf(StoredSegment segment) {
    return service.fileNodes.stream().filter(node -> segment.nodes().contains(node.name));
  }

  private long racksOf(Open segment) {
    return hostsOf(segment).map(node -> node.rack).distinct().count();
  }

  private void run() {
    try {
      while (true) {
        service.simulation.driver().sleep(EVERY);
        catchUp();
        count();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void catchUp() {
    List<Command> news = service.consensus.logFrom(applied).toList();
    news.forEach(command -> CatalogChange.of(command).applyTo(committed));
    applied += news.size();
    creators = openSegments().collect(Collectors.toMap(Open::id, this::creatorsOf));
    int now = service.fileNodes.stream().mapToInt(FileNodeHost::tamperings).sum();
    if (now != tamperings) {
      lastCounts = Map.of();
    }
    tamperings = now;
  }

  private void count() {
    var counts = new HashMap<SegmentId, Long>();
    for (var named : committed.namespace().list("", "", Integer.MAX_VALUE)) {
      for (StoredSegment segment : named.getValue().segments()) {
        if (segment instanceof Sealed sealed) {
          long copies = Math.min(copiesOf(sealed), 3);
          counts.put(sealed.id(), copies);
          if (copies < lastCounts.getOrDefault(sealed.id(), 0L)) {
            throw new AssertionError(
                "%s of %s is down to %d copies, though no disk was harmed"
                    .formatted(sealed, named.getKey(), copies));
          }
        }
      }
    }
    lastCounts = counts;
  }

  private long copiesOf(Sealed segment) {
    return hostsOf(segment).filter(node -> node.holds(segment)).count();
  }
}
