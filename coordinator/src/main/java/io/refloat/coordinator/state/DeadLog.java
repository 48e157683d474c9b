package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog.Span;
import java.util.List;

/**
 * The fenced log of a dead server, for as long as some shard has a {@link Bequest} in it. Until
 * then it is the only durable copy of those edits.
 *
 * @param tail the entries that heirs must look through, in order
 */
public record DeadLog(Incarnation server, List<Span> tail) {
  public DeadLog {
    tail = List.copyOf(tail);
  }

  public String path() {
    return StorageLayout.serverLog(server.value());
  }

  /** Without the entries before {@code entry}, which may lie outside it on either side. */
  DeadLog from(long entry) {
    return new DeadLog(
        server,
        tail.stream()
            .filter(span -> span.end() > entry)
            .map(span -> span.first() < entry ? span.part(entry, span.end()) : span)
            .toList());
  }

  /** Without the entries from {@code entry} on. */
  DeadLog until(long entry) {
    return new DeadLog(
        server,
        tail.stream()
            .filter(span -> span.first() < entry)
            .map(span -> span.end() > entry ? span.part(span.first(), entry) : span)
            .toList());
  }

  public long tailBytes() {
    return tail.stream().mapToLong(Span::bytes).sum();
  }
}
