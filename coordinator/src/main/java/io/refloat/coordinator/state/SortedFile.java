package io.refloat.coordinator.state;

/** A shard's reference to a sorted file, of which only the rows in {@code range} count. */
public record SortedFile(String path, long bytes, KeyRange range) {
  public SortedFile withRange(KeyRange other) {
    return new SortedFile(path, bytes, other);
  }
}
