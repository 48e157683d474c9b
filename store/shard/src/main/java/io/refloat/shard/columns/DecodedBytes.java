package io.refloat.shard.columns;

/** The heap that one cursor's decoded segments take. Not thread-safe. */
final class DecodedBytes {
  private long total;

  void add(long bytes) {
    total += bytes;
  }

  long total() {
    return total;
  }
}
