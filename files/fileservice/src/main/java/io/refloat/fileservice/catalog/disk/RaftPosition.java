package io.refloat.fileservice.catalog.disk;

import io.refloat.protocol.files.group.LogPosition;

/** Where a Raft log ends. Of two logs, the one that ends at the greater position is ahead. */
public record RaftPosition(long term, long index) implements Comparable<RaftPosition> {
  /** The end of an empty log. */
  public static final RaftPosition NONE = new RaftPosition(0, -1);

  public static RaftPosition from(LogPosition message) {
    return new RaftPosition(message.getTerm(), message.getIndex());
  }

  public LogPosition toMessage() {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  public boolean isBehind(RaftPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(RaftPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
