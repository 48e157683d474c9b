package io.refloat.drill.stage;

import io.refloat.drill.load.LoadPlan;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Machine;
import java.util.Locale;

/** The sizes at which drills run. Each server has a file node beside it. */
public enum Shape {
  /** For a laptop, and for the tests. */
  TINY(4, 4, 200, 2_000, 200, 16, 2),
  /** As in the measurements of HBase. */
  SMALL(4, 12, 1_200, 10_000, 200, 256, 24),
  /** Three zones of a cloud, each named as one rack, with a third of every kind of node. */
  ZONES(3, 12, 4_800, 20_000, 200, 256, 24),
  /** A quarter of {@link #TWENTIETH}, with as much for each survivor to take on. Needs 8 cores. */
  EIGHTIETH(8, 8, 1_600, 25_000, 64, 1_024, 24),

  /** Gives each survivor of a lost rack the same work as at Tidewell. Needs 32 cores. */
  TWENTIETH(15, 30, 12_000, 100_000, 64, 2_048, 64),
  /** Tidewell itself. */
  FULL(15, 600, 240_000, 2_000_000, 64, 2_048, 2_000);

  private final int racks;
  private final int servers;
  private final int shards;
  private final int writesPerSecond;
  private final int rowBytes;
  private final int logMb;
  private final int memoryGib;

  Shape(
      int racks,
      int servers,
      int shards,
      int writesPerSecond,
      int rowBytes,
      int logMb,
      int memoryGib) {
    this.racks = racks;
    this.servers = servers;
    this.shards = shards;
    this.writesPerSecond = writesPerSecond;
    this.rowBytes = rowBytes;
    this.logMb = logMb;
    this.memoryGib = memoryGib;
  }

  /** Fails, before anything has started, if the cluster cannot fit this machine. */
  public ClusterShape cluster() {
    long available = Machine.current().memoryMib() >> 10;
    if (available < memoryGib * 9L / 10) {
      throw new IllegalStateException(
          "the shape '%s' needs about %d GiB of memory, and this machine has %d"
              .formatted(this, memoryGib, available));
    }
    // One for each zone. Eightieth needs a third to be large enough for twentieth's JVM options.
    return new ClusterShape(racks, servers, servers, this == ZONES || this == EIGHTIETH ? 3 : 2);
  }

  /** Whether each survivor of a lost rack gets as many shards and edits as at Tidewell. */
  public boolean hasTidewellsShare() {
    return this == EIGHTIETH || this == TWENTIETH || this == FULL;
  }

  /** The live load at which each of its servers has as many writes as one of Tidewell's. */
  public int tidewellsWritesPerSecond() {
    return Math.toIntExact((long) FULL.writesPerSecond * servers / FULL.servers);
  }

  public int servers() {
    return servers;
  }

  public int shards() {
    return shards;
  }

  public LoadPlan load(long seed) {
    return load(seed, servers);
  }

  /** For a cluster of another size, with as many shards and writes for each server. */
  public LoadPlan load(long seed, int otherServers) {
    int otherShards = Math.toIntExact((long) shards * otherServers / servers);
    int otherWrites = Math.toIntExact((long) writesPerSecond * otherServers / servers);
    return LoadPlan.of(seed, otherShards, otherWrites).withRowBytes(rowBytes);
  }

  /** The unflushed log of each lost server. */
  public int logMb() {
    return logMb;
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
