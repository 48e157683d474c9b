package io.refloat.coordinator.state;

import java.util.List;

/** What all tables take together, kept up as they change so that a new one need not add it up. */
public final class TableTotals {
  private static final int BYTES_BESIDE_NAME = 64;
  static final int BYTES_OF_FORMER_LIMITS = 32;

  private long weight;
  private long familyBytes;

  /** The sum of {@link TableState#weight}. */
  public long weight() {
    return weight;
  }

  /** Of families and attributes. */
  public long familyBytes() {
    return familyBytes;
  }

  public static long bytesOf(List<FamilyDescriptor> families) {
    long bytes = 0;
    for (FamilyDescriptor family : families) {
      bytes += BYTES_BESIDE_NAME + family.name().length();
      bytes += (long) BYTES_OF_FORMER_LIMITS * family.former().size();
    }
    return bytes;
  }

  /** A shard has come, for a change of 1, or gone, for -1. */
  void count(ShardState shard, int change) {
    weight += change * TableState.weightOf(shard.range().start());
  }

  void count(TableDescriptor schema, int change) {
    familyBytes += change * (bytesOf(schema.families()) + schema.settings().bytes());
  }
}
