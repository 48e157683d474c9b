package io.refloat.coordinator.state;

/** One life of a server, from joining to being declared dead, with one write-ahead log. */
public record IncarnationId(long value) implements Comparable<IncarnationId> {
  /** No server at all. */
  public static final IncarnationId NONE = new IncarnationId(0);

  @Override
  public int compareTo(IncarnationId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return "incarnation " + value;
  }
}
