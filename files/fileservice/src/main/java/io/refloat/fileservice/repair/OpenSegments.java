package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NamespaceEntry.StoredLog;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the open segments that nobody else is going to, since only a sealed one can be repaired:
 * those of a fence that was not finished, and those with a copy that is damaged or whose node has
 * restarted, is gone or is retiring. Sealing is safe at any time; a live writer moves to another
 * segment.
 */
final class OpenSegments {
  private static final Logger log = LoggerFactory.getLogger(OpenSegments.class);

  private final Namespace namespace;
  private final FileNodeTracker watch;
  private final LostSegments lost;
  private final Supplier<FileService> connector;
  private final Set<SegmentId> damaged = ConcurrentHashMap.newKeySet();
  private Set<SegmentId> stuckLastRound = Set.of();

  private record Stuck(String path, StoredLog log, List<Open> segments) {}

  OpenSegments(
      Namespace namespace,
      FileNodeTracker watch,
      LostSegments lost,
      Address catalog,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    this.namespace = namespace;
    this.watch = watch;
    this.lost = lost;
    this.connector =
        () ->
            FileService.connect(
                List.of(catalog), timeouts.storageOutage(), timeouts, network, environment);
  }

  void sealSoon(SegmentId id) {
    damaged.add(id);
  }

  boolean areSettled() {
    return stuck(_ -> true).isEmpty();
  }

  /** Writers and fencers do this sooner and better, so they get one round's grace. */
  void sealStuck() {
    damaged.removeIf(id -> !(namespace.segment(id) instanceof Open));
    List<Stuck> overdue = stuck(stuckLastRound::contains);
    Set<SegmentId> stuckNow =
        stuck(_ -> true).stream()
            .flatMap(stuck -> stuck.segments().stream().map(Open::id))
            .collect(Collectors.toSet());
    stuckLastRound.stream().filter(id -> !stuckNow.contains(id)).forEach(this::acquit);
    stuckLastRound = stuckNow;
    if (!overdue.isEmpty()) {
      try (FileService files = connector.get()) {
        overdue.forEach(stuck -> seal(files, stuck));
      }
    }
  }

  private void seal(FileService files, Stuck stuck) {
    try {
      List<Segment> segments = stuck.segments().stream().map(CatalogWire::of).toList();
      files.seal(new StoragePath(stuck.path()), CatalogWire.of(stuck.log()), segments);
    } catch (StorageException e) {
      log.debug("Cannot seal what is open in {} yet: {}", stuck.path(), e.getMessage());
      stuck.segments().forEach(segment -> judge(files, segment));
    }
  }

  private void judge(FileService files, Open segment) {
    FileNodeSnapshot fleet = watch.current();
    boolean awaited =
        fleet.named(segment.nodes()).stream()
            .anyMatch(it -> !it.alive() && !fleet.isSilent(it.name()));
    if (!awaited
        && namespace.segment(segment.id()) instanceof Open
        && files.isBeyondSealing(CatalogWire.of(segment))) {
      lost.add(segment.id());
    } else {
      acquit(segment.id());
    }
  }

  /** Once a segment is sealed, it is for the mender to say whether it is lost. */
  private void acquit(SegmentId id) {
    if (!(namespace.segment(id) instanceof Sealed)) {
      lost.remove(id);
    }
  }

  private List<Stuck> stuck(Predicate<SegmentId> wanted) {
    FileNodeSnapshot fleet = watch.current();
    var found = new ArrayList<Stuck>();
    for (String path : namespace.logsWithOpenSegments()) {
      if (namespace.lookup(path) instanceof StoredLog stored) {
        List<Open> segments =
            stored.openSegments().stream()
                .filter(open -> wanted.test(open.id()) && (stored.fenced() || isStuck(open, fleet)))
                .toList();
        if (!segments.isEmpty()) {
          found.add(new Stuck(path, stored, segments));
        }
      }
    }
    return found;
  }

  private boolean isStuck(Open segment, FileNodeSnapshot fleet) {
    return segment.abandoned()
        || damaged.contains(segment.id())
        || segment.nodes().stream().anyMatch(fleet::isOut);
  }
}
