package io.refloat.fileservice.catalog.state;

/** Names a segment or a log, once and for all: an id is never registered twice. */
public record EntryId(int era, long random) implements Comparable<EntryId> {
  /** Oldest era first. */
  @Override
  public int compareTo(EntryId other) {
    return era != other.era ? Integer.compare(era, other.era) : Long.compare(random, other.random);
  }

  @Override
  public String toString() {
    return "%d-%016x".formatted(era, random);
  }
}
