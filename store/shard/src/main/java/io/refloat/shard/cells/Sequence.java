package io.refloat.shard.cells;

/** An edit's place in the history of its row. No clock has a say in it. */
public record Sequence(long epoch, long counter) implements Comparable<Sequence> {
  /** Before every edit. */
  public static final Sequence FIRST = new Sequence(0, 0);

  /** After every edit. */
  public static final Sequence LAST = new Sequence(Long.MAX_VALUE, Long.MAX_VALUE);

  @Override
  public int compareTo(Sequence other) {
    int order = Long.compare(epoch, other.epoch);
    return order != 0 ? order : Long.compare(counter, other.counter);
  }

  public boolean isBefore(Sequence other) {
    return compareTo(other) < 0;
  }

  public Sequence max(Sequence other) {
    return isBefore(other) ? other : this;
  }

  public Sequence min(Sequence other) {
    return isBefore(other) ? this : other;
  }
}
