package io.refloat.server.inheritance;

import io.refloat.protocol.Address;
import io.refloat.server.ahead.ManifestPlace;
import io.refloat.storage.FencedLog.Span;
import java.util.List;
import java.util.Optional;

/**
 * What a dead server left.
 *
 * @param tail the stretches of its fenced log that heirs must look through
 * @param splitters take the stretches in turn; with none, each heir reads them itself
 * @param manifest lists the runs that come before the tail, if any were split ahead
 */
public record DeadLog(
    long incarnation, List<Span> tail, List<Splitter> splitters, Optional<ManifestPlace> manifest) {
  public DeadLog {
    for (int i = 1; i < tail.size(); i++) {
      if (tail.get(i).first() != tail.get(i - 1).end()) {
        throw new IllegalArgumentException(
            "a dead log has a gap at entry " + tail.get(i - 1).end());
      }
    }
  }

  /** A survivor that splits stretches for all heirs. */
  public record Splitter(long incarnation, Address address) {}

  long tailBytes() {
    return tail.stream().mapToLong(Span::bytes).sum();
  }
}
