package io.refloat.drill.simulated.months;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.simulated.LoggedBugs;
import io.refloat.drill.simulated.files.StoreOnFileService;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeUsage;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The real store on the real file service, for months. Every loop that polls would make that take
 * hours, so the nodes run in short spells, and the clocks jump between them. The limits on time are
 * long enough that no node takes a jump for a fault.
 *
 * <p>Each day one rack dies for some hours. After the first quarter it is always the last, so that
 * no restart hides a leak in the others.
 */
public final class MonthsSimulation implements Drill {
  private static final int LEAST_DAYS = 16;
  private static final int MOST_DAYS = 1_000;
  private static final Duration JUMP = Duration.ofMinutes(10);
  private static final Duration SPELL = Duration.ofMillis(300);
  private static final Duration VISIT_EVERY = Duration.ofHours(1);
  private static final int VISITS_PER_DAY = 18;
  private static final Duration LIMIT = Duration.ofHours(1);
  private static final Timeouts TIMEOUTS =
      new Timeouts(LIMIT, LIMIT, LIMIT, LIMIT, LIMIT, LIMIT.dividedBy(2));
  private static final ClientOptions CLIENT = DrillClients.OPTIONS;

  /** A day's records, as the shipped number is hours of a real cluster's. */
  private static final int SNAPSHOT_EVERY = 1_000;

  /** Three copies of a segment for each log. One is not trimmed until it is full. */
  private static final long OPEN_SEGMENT_BYTES = 3 * (16L << 20) * (StoreOnFileService.RACKS + 1);

  private static final String INSTANCES = "instances of ";

  /**
   * The model's log, which is arrays of bytes; and the coordinator's last 256 recoveries and its
   * chart of shards offline, which reach their limits only after more days than most runs have. The
   * block cache is bounded in bytes, which the heap's size covers, so its blocks are left out, with
   * one key for each. The JVM makes method handles once for each place in the code, on whichever
   * day that is first reached.
   */
  private static final Pattern NOT_COUNTED =
      Pattern.compile(
          "\\[B|java\\.lang\\.invoke\\..*"
              + "|.*\\.(Recovery.*|state\\.(ShardId|IncarnationId)|OfflineHistory.Point|LruStore.Resident)");

  /**
   * How many of these each sorted file needs, on its server and both coordinators. The files have a
   * check of their own, and their ups and downs would show here several times as large, so only
   * what is beyond them is counted.
   */
  private static final Map<String, Integer> FOR_EACH_FILE =
      Map.of(
          "io.refloat.storage.Locator", 3,
          "io.refloat.protocol.files.Copy", 3,
          "io.refloat.shard.cells.Sequence", 2,
          "io.refloat.coordinator.state.SortedFileRef", 2,
          "io.refloat.shard.file.BlockHandle", 2);

  private final int days;

  /** The trends leave out the counts of objects, which show only if they grow. */
  record Figures(int days, List<Growth.Trend> trends) {}

  public MonthsSimulation(int days) {
    if (days < LEAST_DAYS || days > MOST_DAYS) {
      throw new IllegalArgumentException(
          "from %d to %d days are simulated, not %d".formatted(LEAST_DAYS, MOST_DAYS, days));
    }
    this.days = days;
  }

  @Override
  public Findings run(DrillRun run) throws IOException {
    var growth = new Growth(days);
    var use =
        new SteadyUse(days * VISITS_PER_DAY, VISIT_EVERY, Duration.ofDays(Math.min(days / 8, 7)));
    Path scratch = Files.createTempDirectory("refloat-simulation");
    try (var opened = Closer.create();
        var bugs = new LoggedBugs()) {
      Simulation.run(
          run.seed(),
          simulation -> {
            bugs.watch(simulation.driver());
            var store =
                opened.register(
                    new StoreOnFileService(simulation, TIMEOUTS, SNAPSHOT_EVERY, scratch));
            store.start();
            // Until every server has joined.
            simulation.driver().sleep(Duration.ofSeconds(10));
            try (RefloatClient operator = store.connect(CLIENT);
                SharedStorage storage = store.storage()) {
              use.createTables(operator.admin());
              for (int day = 0; day < days; day++) {
                run.progress("day %d of %d".formatted(day + 1, days));
                passDay(day, simulation, store, use);
                use.operate(operator.admin(), simulation.random());
                simulation.driver().sleep(Duration.ofSeconds(3));
                operator.admin().check().getViolationsList().forEach(run.violations()::add);
                ClusterStatus status = operator.admin().status();
                measureStorage(day, store, storage, status, growth);
                measureHeap(day, store, status.getFiles(), growth);
              }
            }
          });
    } finally {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    growth.growing().forEach(trend -> run.violations().add("it keeps growing: " + trend));
    return new Findings(
        use.acknowledgedWrites(),
        new Figures(days, growth.trends(name -> !name.startsWith(INSTANCES))));
  }

  /** Nobody visits just after the loss, which with these limits takes hours to be noticed. */
  private void passDay(int day, Simulation simulation, StoreOnFileService store, SteadyUse use)
      throws IOException, InterruptedException {
    int racks = StoreOnFileService.RACKS;
    String rack = StoreOnFileService.rack(day < days / 4 ? day % racks + 1 : racks);
    store.kill(rack);
    pass(simulation, Duration.ofDays(1).minus(VISIT_EVERY.multipliedBy(VISITS_PER_DAY)));
    for (int visit = 0; visit < VISITS_PER_DAY; visit++) {
      try (RefloatClient client = store.connect(CLIENT)) {
        use.visit(client, simulation.random());
      }
      if (visit == VISITS_PER_DAY / 4) {
        store.restart(rack);
      }
      if (visit == VISITS_PER_DAY / 2 && day < days / 4) {
        String coordinator = StoreOnFileService.COORDINATOR_RACKS.get(day % 2);
        store.kill(coordinator);
        store.restart(coordinator);
      }
      pass(simulation, VISIT_EVERY);
    }
  }

  private static void pass(Simulation simulation, Duration time) throws InterruptedException {
    for (long jump = 0; jump < time.dividedBy(JUMP); jump++) {
      simulation.skip(JUMP.minus(SPELL));
      simulation.driver().sleep(SPELL);
    }
  }

  private static void measureStorage(
      int day, StoreOnFileService store, SharedStorage storage, ClusterStatus status, Growth growth)
      throws IOException {
    CatalogStatus catalog = store.catalogStatus(LIMIT);
    LongSummaryStatistics disks = store.diskFiles();
    growth.note(day, "shards", status.getShards(), 0);
    growth.note(day, "sorted files", status.getFiles(), 4);
    growth.note(day, "bytes in sorted files", status.getStoredBytes(), 0);
    growth.note(day, "names in the catalog", catalog.getNames(), 4);
    growth.note(
        day, "names of the procedure log", storage.list("procedures/", "", 10_000).size(), 1);
    growth.note(day, "files on disks", disks.getCount(), 12);
    growth.note(day, "bytes on disks", disks.getSum(), OPEN_SEGMENT_BYTES);
    long listed = catalog.getUsageList().stream().mapToLong(NodeUsage::getBytes).sum();
    growth.note(day, "bytes on disks, but for open segments", listed, 0);
  }

  private static void measureHeap(int day, StoreOnFileService store, long files, Growth growth) {
    HeapCensus heap = HeapCensus.take();
    long cached =
        heap.instancesByClass().getOrDefault("io.refloat.shard.file.LruStore$Resident", 0L);
    growth.note(day, "bytes of heap", heap.bytes() - store.modelHeapBytes(), 0);
    heap.instancesByClass()
        .forEach(
            (name, count) -> {
              long unexplained =
                  count
                      - files * FOR_EACH_FILE.getOrDefault(name, 0)
                      - (name.endsWith("BlockCache$Key") ? cached : 0);
              growth.note(
                  day, INSTANCES + name, NOT_COUNTED.matcher(name).matches() ? 0 : unexplained, 5);
            });
  }
}
