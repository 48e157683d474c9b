package io.refloat.fileservice.client;

import io.refloat.environment.Feature;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/**
 * The files whose commit the catalog never answered. Only the catalog can tell whether their copies
 * are garbage, and their writers will write them again. So no file is begun until these have been
 * settled, or an outage would fill the disks. Thread-safe.
 */
final class AbandonedFiles {
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  private final NodeDirectory nodes;
  private final NamespaceClient names;
  private final BooleanSupplier isClosed;
  private final Queue<Segment> unsettled = new ConcurrentLinkedQueue<>();

  AbandonedFiles(NodeDirectory nodes, NamespaceClient names, BooleanSupplier isClosed) {
    this.nodes = nodes;
    this.names = names;
    this.isClosed = isClosed;
  }

  /** It is settled once the catalog answers, even if nothing more is written. */
  void add(Segment file) {
    unsettled.add(file);
    nodes.environment().start("abandoned-file", () -> insistOnSettling(file));
  }

  /** Fails as {@code UNAVAILABLE} if there are any, and the catalog still does not answer. */
  void settleAll() {
    unsettled.forEach(this::settle);
  }

  private void insistOnSettling(Segment file) {
    try {
      while (!isClosed.getAsBoolean() && unsettled.contains(file)) {
        try {
          settle(file);
        } catch (StorageException | IllegalArgumentException _) {
          nodes.environment().sleep(BETWEEN_TRIES);
        }
      }
    } catch (InterruptedException _) {
      // The process is stopping, and the id will expire.
    }
  }

  /**
   * An id is registered at most once. So if the commit took effect this changes nothing, and
   * otherwise the commit never will, and the catalog has the copies deleted. An older catalog lets
   * them expire.
   */
  private void settle(Segment file) {
    var unused = new StoragePath("abandoned/" + SegmentId.of(file.getId()));
    if (nodes.allows(Feature.BATCHES_OF_FILES)) {
      names.commitAndDelete(unused, file);
    } else {
      var _ = names.lookUp(unused);
    }
    unsettled.remove(file);
  }
}
