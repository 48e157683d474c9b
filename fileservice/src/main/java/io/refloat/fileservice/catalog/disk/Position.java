package io.refloat.fileservice.catalog.disk;

import io.refloat.protocol.files.group.LogPosition;

/** Where a Raft log ends. Of two logs, the one that ends at the greater position is ahead. */
public record Position(long term, long index) implements Comparable<Position> {
  /** The end of an empty log. */
  public static final Position NONE = new Position(0, -1);

  public static Position from(LogPosition message) {
    return new Position(message.getTerm(), message.getIndex());
  }

  public LogPosition toMessage() {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  public boolean isBehind(Position other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
