package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where one reader believes a segment's copies to be. Repair moves copies and tells no reader, so
 * one that sees signs of it asks the catalog, in the background. Thread-safe.
 */
final class CopyLocations {
  private static final Logger log = LoggerFactory.getLogger(CopyLocations.class);

  private final NodeDirectory nodes;
  private final Supplier<Optional<Segment>> lookUp;
  private volatile Segment known;
  private boolean asking;
  private long askAgainAtNanos;

  /** {@code lookUp} may block, and gives nothing if the segment is gone. */
  CopyLocations(NodeDirectory nodes, Segment known, Supplier<Optional<Segment>> lookUp) {
    this.nodes = nodes;
    this.known = known;
    this.lookUp = lookUp;
    this.askAgainAtNanos = nodes.environment().nanos();
  }

  Segment known() {
    return known;
  }

  /** Ignores a later file of the same name. */
  void update(Segment now) {
    if (now.getId().equals(known.getId())) {
      known = now;
    }
  }

  /** Never blocks, and asks only so often however many reads are in trouble. */
  synchronized void refresh() {
    Environment environment = nodes.environment();
    if (!asking && environment.nanos() - askAgainAtNanos >= 0) {
      asking = true;
      askAgainAtNanos = environment.nanos() + nodes.timeouts().late().toNanos();
      environment.start("locate-copies", this::ask);
    }
  }

  private void ask() {
    try {
      lookUp.get().ifPresent(this::update);
    } catch (StorageException e) {
      log.debug("Cannot find out where copies have gone: {}", e.getMessage());
    } finally {
      synchronized (this) {
        asking = false;
      }
    }
  }
}
