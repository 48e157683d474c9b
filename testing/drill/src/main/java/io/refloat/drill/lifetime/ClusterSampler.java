package io.refloat.drill.lifetime;

import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.CatalogView;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeUsage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps asking the coordinator and the catalog how the cluster is, as an operator's monitor would.
 */
final class ClusterSampler implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** The catalog's leader answers only when it has given up on any member that is silent. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Session session;
  private final List<Address> catalog;
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Long> compactionsByIncarnation = new HashMap<>();

  /**
   * The cluster at one moment.
   *
   * @param leastSharePercent the shards of the emptiest live server, over the mean
   * @param diskBytes all copies of files and of the logs' closed segments
   * @param compactions since the drill began
   */
  record Sample(
      double atS,
      int shardsOnline,
      int liveServers,
      double leastSharePercent,
      double mostSharePercent,
      long copiesMissing,
      long bytesMissing,
      long liveFileNodes,
      long storedBytes,
      long unflushedBytes,
      long diskBytes,
      double filesPerShard,
      long compactions) {}

  ClusterSampler(Session session, List<Address> catalog) {
    this.session = session;
    this.catalog = catalog;
    if (session.team().isFirst()) {
      timer.scheduleWithFixedDelay(this::sample, 0, EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  List<Sample> samples() {
    return List.copyOf(samples);
  }

  /** Waits until every file has its three copies without the rack, and gives when that was. */
  Optional<Long> awaitRepaired(String rack, Duration patience) throws InterruptedException {
    return await(patience, () -> askCatalog().filter(it -> isWholeWithout(rack, it)).isPresent());
  }

  /** Waits until so many servers are live and each has its share, and gives when that was. */
  Optional<Long> awaitBalanced(int servers, Duration patience) throws InterruptedException {
    double fromS = seconds(session.load().now());
    return await(
        patience,
        () ->
            !samples.isEmpty()
                && samples.getLast().atS() > fromS
                && isBalanced(samples.getLast(), servers));
  }

  /** A shard that moved between the choice of the probes and the fault would not be timed. */
  boolean awaitNoMoves(Duration patience) throws InterruptedException {
    return await(patience, () -> Automatic.pending(session.admin().status()) == 0).isPresent();
  }

  private static boolean isBalanced(Sample sample, int servers) {
    return sample.liveServers() >= servers
        && sample.leastSharePercent() >= LifetimeTargets.LEAST_SHARE_PERCENT;
  }

  private static boolean isWholeWithout(String rack, CatalogStatus catalog) {
    return catalog.getUnderReplicated() == 0
        && !catalog.getSurveying()
        && catalog.getFileNodesList().stream()
            .noneMatch(it -> it.getAlive() && it.getRack().equals(rack));
  }

  private Optional<Long> await(Duration patience, BooleanSupplier condition)
      throws InterruptedException {
    long deadline = session.load().now() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (session.load().now() > deadline) {
        return Optional.empty();
      }
      Thread.sleep(EVERY);
    }
    return Optional.of(session.load().now());
  }

  private Optional<CatalogStatus> askCatalog() {
    return CatalogView.ask(session.network(), catalog, TIMEOUT).map(CatalogView::status);
  }

  private void sample() {
    Optional<CatalogStatus> files = askCatalog();
    Optional<ClusterStatus> shards =
        CoordinatorView.ask(session.network(), session.coordinators(), EVERY).status();
    if (files.isPresent() && shards.isPresent()) {
      samples.add(sampleOf(shards.get(), files.get()));
    }
  }

  private Sample sampleOf(ClusterStatus status, CatalogStatus files) {
    long nanos = session.load().now();
    List<ServerStatus> live =
        status.getServersList().stream()
            .filter(it -> it.getState() == ServerStatus.State.LIVE)
            .toList();
    var counts = live.stream().mapToLong(ServerStatus::getShards).summaryStatistics();
    long shards = Math.max(status.getShards(), 1);
    return new Sample(
        seconds(nanos),
        status.getShards() - status.getOfflineShards(),
        live.size(),
        Units.ratio(100 * counts.getMin() * live.size(), shards),
        Units.ratio(100 * counts.getMax() * live.size(), shards),
        files.getRepair().getCopiesMissing(),
        files.getRepair().getBytesMissing(),
        files.getFileNodesList().stream().filter(it -> it.getAlive()).count(),
        status.getStoredBytes(),
        status.getUnflushedBytes(),
        files.getUsageList().stream().mapToLong(NodeUsage::getBytes).sum(),
        Units.ratio(status.getFiles(), shards),
        countCompactions(live));
  }

  private long countCompactions(List<ServerStatus> live) {
    live.stream().map(server -> session.inspector().ask(server, EVERY)).toList().stream()
        .flatMap(reply -> reply.join().stream())
        .forEach(it -> compactionsByIncarnation.put(it.getIncarnation(), it.getCompactions()));
    return compactionsByIncarnation.values().stream().mapToLong(Long::longValue).sum();
  }

  static double seconds(long nanos) {
    return Units.seconds(Duration.ofNanos(nanos));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
