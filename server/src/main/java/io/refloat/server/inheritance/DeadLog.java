package io.refloat.server.inheritance;

import io.refloat.protocol.Address;
import io.refloat.storage.FencedLog.Span;
import java.util.List;

/**
 * What a dead server left.
 *
 * @param tail the stretches of its fenced log that heirs must look through
 * @param splitters take the stretches in turn; with none, each heir reads them itself
 */
public record DeadLog(long incarnation, List<Span> tail, List<Splitter> splitters) {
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
