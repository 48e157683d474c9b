package io.refloat.server.recovery;

import io.refloat.protocol.Address;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What a dead server left.
 *
 * @param tail the stretches of its fenced log that heirs must look through
 * @param splitters take the stretches in turn; with none, each heir reads them itself
 * @param manifest lists the runs that come before the tail, if any were split ahead
 * @param hasHoles an operator has given up some of the log or of the runs, so edits may be missing
 * @param survivingRuns if files of runs were given up, the numbers of the others
 * @param lostRuns the numbers of those that were
 */
public record FencedWal(
    long incarnation,
    List<Span> tail,
    List<Splitter> splitters,
    Optional<ManifestLocation> manifest,
    boolean hasHoles,
    Optional<List<Long>> survivingRuns,
    List<Long> lostRuns) {
  public FencedWal {
    for (int i = 1; i < tail.size(); i++) {
      long gap = tail.get(i).first() - tail.get(i - 1).end();
      if (gap < 0 || (gap > 0 && !hasHoles)) {
        throw new IllegalArgumentException(
            "a dead log has a gap at entry " + tail.get(i - 1).end());
      }
    }
  }

  /** A survivor that splits stretches for all heirs. */
  public record Splitter(long incarnation, Address address) {}

  /**
   * Whom to ask for a stretch, best first. The second is a different one for each of the first's
   * stretches, so that all share the work of one that is lost.
   */
  List<Splitter> splittersOf(int stretch) {
    if (splitters.size() < 2) {
      return splitters;
    }
    var order = new ArrayList<>(splitters);
    Collections.rotate(order, -stretch);
    Collections.rotate(order.subList(1, order.size()), -(stretch / order.size()));
    return order;
  }

  /** Begins to read each stretch that this server is to split. Never blocks. */
  public void readAhead(RecoveryContext heir) {
    for (int index = 0; index < tail.size(); index++) {
      List<Splitter> order = splittersOf(index);
      if (order.isEmpty() || order.getFirst().incarnation() == heir.incarnation()) {
        heir.stretches().readAhead(incarnation, tail.get(index));
      }
    }
  }

  /** Whether it gives an heir the same edits, whoever splits it. */
  public boolean hasContentsOf(FencedWal other) {
    return equals(
        new FencedWal(
            other.incarnation,
            other.tail,
            splitters,
            other.manifest,
            other.hasHoles,
            other.survivingRuns,
            other.lostRuns));
  }

  /** Whether it is only the last edits of a shard that was closed, and no dead server's log. */
  public boolean isHandover() {
    return tail.size() == 1 && InlineSpans.entryOf(tail.getFirst()).isPresent();
  }

  public long tailBytes() {
    return tail.stream().mapToLong(Span::bytes).sum();
  }
}
