package io.refloat.coordinator.state;

/** One life of a server, from joining to being declared dead, with one write-ahead log. */
public record Incarnation(long value) implements Comparable<Incarnation> {
  /** No server at all. */
  public static final Incarnation NONE = new Incarnation(0);

  @Override
  public int compareTo(Incarnation other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return "incarnation " + value;
  }
}
