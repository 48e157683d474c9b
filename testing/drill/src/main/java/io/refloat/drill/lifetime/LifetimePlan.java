package io.refloat.drill.lifetime;

import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.rackloss.RackLossPlan;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import java.util.Optional;

/**
 * What a lifetime drill does.
 *
 * @param length the losses are spread over this. It is longer if repair and balancing need more
 * @param dataMb at rest on each server, if not just over twenty times its cache
 * @param writesPerSecond if not the shape's for that many servers
 */
public record LifetimePlan(
    Shape shape,
    Duration length,
    int losses,
    Optional<Integer> dataMb,
    Optional<Integer> writesPerSecond,
    int clients,
    NodeOptions options) {
  private static final int LEAST_RACKS = 5;
  private static final int MOST_LOSSES = 100;

  private static final int TIDEWELLS_ORPHANS_PER_HEIR = 29;

  /** A quarter of the reads are scans, which meet old rows in every file. */
  private static final int WRITES_PER_READ = 10;

  public LifetimePlan {
    if (length.isNegative() || length.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException("the drill lasts from 0 minutes to a day");
    }
    if (losses < 1 || losses > MOST_LOSSES) {
      throw new IllegalArgumentException(
          "from 1 to " + MOST_LOSSES + " racks are lost, not " + losses);
    }
    dataMb.ifPresent(DataAtRest::requireSize);
  }

  /** The shape's servers, in at least five whole racks and with a file node each. */
  ClusterShape cluster() {
    int racks = Math.max(shape.cluster().racks(), LEAST_RACKS);
    int servers = racks * Math.max(shape.servers() / racks, 1);
    return new ClusterShape(racks, servers, servers, 2);
  }

  /** With as many shards as give each heir Tidewell's share of a lost rack. */
  LoadPlan load(long seed, int servers, int racks) {
    LoadPlan usual = shape.load(seed, servers);
    int shards = TIDEWELLS_ORPHANS_PER_HEIR * servers * (racks - 1);
    return LoadPlan.of(seed, shards, writesPerSecond.orElse(usual.writesPerSecond()))
        .withRowBytes(usual.rowBytes())
        .withWritesPerRead(WRITES_PER_READ)
        .withClients(clients);
  }

  /**
   * The size of the machines, by which a server sizes all else. Twenty caches must fit one disk.
   */
  Tuning tuning() {
    String heap = shape == Shape.TINY ? "-Xmx256m" : "-Xmx512m";
    return options.after(Tuning.DEFAULTS.withJvmOptions(node -> node.role() == Role.SERVER, heap));
  }

  Duration warmUp() {
    return RackLossPlan.Timing.of(shape).warmUp();
  }
}
