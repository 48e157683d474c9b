package io.refloat.drill.simulated.files;

import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks behind the catalog, at the disks. The listed copies that a segment really has may become
 * fewer only when a disk is harmed, and never through anything that repair or balancing does. A
 * client would notice such a loss only after two more.
 */
final class CopyAudit {
  private static final Duration EVERY = Duration.ofMillis(500);

  private final SimulatedFileService service;
  private final CatalogState committed = new CatalogState();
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
    return committed.namespace().list("", "", Integer.MAX_VALUE).stream()
        .flatMap(named -> named.getValue().segments().stream())
        .anyMatch(it -> it instanceof Open open && !open.unused() && racksOf(open) < 3);
  }

  private long racksOf(Open segment) {
    return service.fileNodes.stream()
        .filter(node -> segment.nodes().contains(node.name))
        .map(node -> node.rack)
        .distinct()
        .count();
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
    return service.fileNodes.stream()
        .filter(node -> segment.nodes().contains(node.name) && node.holds(segment))
        .count();
  }
}
