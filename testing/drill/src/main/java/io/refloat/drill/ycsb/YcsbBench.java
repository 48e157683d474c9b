package io.refloat.drill.ycsb;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.stage.CpuTime;
import io.refloat.environment.AddOns;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Jvm;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loads a new table with YCSB, runs workloads on it with YCSB's check of the values turned on, and
 * drops it. A call that fails, or a value that is wrong, is a violation.
 */
public final class YcsbBench implements Drill {
  private static final ClusterShape CLUSTER = new ClusterShape(4, 4, 4, 2);
  private static final int SHARDS_PER_SERVER = 10;

  /** Well over the client's timeout, after which every call has ended. */
  private static final Duration LONGEST_OVERRUN = Duration.ofMinutes(3);

  private static final int SLOWEST_LOAD_PER_S = 100;

  private static final Map<String, String> WARMING_MIX =
      Map.of(
          "readproportion",
          "0.45",
          "updateproportion",
          "0.45",
          "scanproportion",
          "0.1",
          "maxscanlength",
          "20",
          "operationcount",
          Integer.toString(Integer.MAX_VALUE));

  /**
   * What to run.
   *
   * @param warmUp for how long reads, updates and scans run before the first workload
   * @param coordinators of a cluster that is not a local one
   */
  public record Plan(
      Set<CoreWorkload> workloads,
      long records,
      int threads,
      Duration each,
      Duration warmUp,
      Optional<List<Address>> coordinators,
      Path scratch) {
    public Plan {
      if (records < 1 || threads < 1 || each.toSeconds() < 1) {
        throw new IllegalArgumentException("YCSB needs at least a record, a thread and a second");
      }
    }
  }

  record Figures(
      long records,
      int threads,
      int shards,
      long verifiedReads,
      List<YcsbReport.Calls> calls,
      List<Cost> processorTime) {}

  /** What one operation of a workload costs in all nodes of a role, or in YCSB and its client. */
  record Cost(String workload, String role, long microsPerOperation) {}

  private final Plan plan;
  private final List<YcsbReport.Calls> calls = new ArrayList<>();
  private final List<Cost> costs = new ArrayList<>();
  private Optional<LocalCluster> local = Optional.empty();
  private Duration lastClientTime = Duration.ZERO;
  private long writes;
  private long verifiedReads;

  public YcsbBench(Plan plan) {
    this.plan = plan;
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    List<Path> jars = AddOns.jars("ycsb");
    if (plan.coordinators().isEmpty()) {
      local = Optional.of(run.startCluster(run.shapeOr(() -> CLUSTER), Tuning.FOR_BENCHMARKS));
    }
    List<Address> coordinators =
        plan.coordinators().orElseGet(() -> local.orElseThrow().layout().coordinators());
    String table = "ycsb-" + run.seed();
    try (var client = RefloatClient.connect(coordinators, DrillClients.OPTIONS)) {
      int shards = SHARDS_PER_SERVER * Math.max(client.admin().status().getServersCount(), 1);
      client
          .admin()
          .run(OperationRequest.createTable(table, List.of(Family.named("f")), splits(shards)));
      try {
        loadAndRun(run, jars, commonProperties(coordinators, table));
      } finally {
        client.admin().run(OperationRequest.dropTable(table).purging());
      }
      return new Findings(
          writes, new Figures(plan.records(), plan.threads(), shards, verifiedReads, calls, costs));
    }
  }

  private void loadAndRun(DrillRun run, List<Path> jars, Map<String, String> common)
      throws IOException, InterruptedException {
    run.step("loading %,d records".formatted(plan.records()));
    Duration loadLimit = Duration.ofSeconds(plan.records() / SLOWEST_LOAD_PER_S);
    long loaded = measure(run, "load", () -> ycsb(jars, "-load", common, loadLimit)).inserts();
    if (loaded != plan.records()) {
      throw new IllegalStateException("YCSB loaded only " + loaded + " records");
    }
    if (plan.warmUp().toSeconds() > 0) {
      run.step("warming up");
      var properties = new HashMap<>(common);
      properties.putAll(WARMING_MIX);
      properties.put("maxexecutiontime", Long.toString(plan.warmUp().toSeconds()));
      check(run, "warm-up", ycsb(jars, "-t", properties, plan.warmUp()));
    }
    for (CoreWorkload workload : plan.workloads().stream().sorted().toList()) {
      run.step("running workload " + workload);
      var properties = new HashMap<>(common);
      properties.putAll(workload.properties);
      properties.put("requestdistribution", workload.distribution);
      properties.put("maxexecutiontime", Long.toString(plan.each().toSeconds()));
      properties.put("operationcount", Long.toString(mostOperations(workload)));
      // E follows D's inserts. Its own go on from them, where YCSB's guide would load afresh.
      properties.put("recordcount", Long.toString(loaded));
      loaded +=
          measure(run, workload.name(), () -> ycsb(jars, "-t", properties, plan.each())).inserts();
    }
  }

  /** Time ends a run. But E spreads its keys over all that this many operations might insert. */
  private long mostOperations(CoreWorkload workload) {
    return Math.min(
        workload == CoreWorkload.E ? 5 * plan.records() : Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private interface Phase {
    YcsbReport run() throws IOException, InterruptedException;
  }

  private YcsbReport measure(DrillRun run, String workload, Phase phase)
      throws IOException, InterruptedException {
    Optional<CpuTime> before = local.map(CpuTime::of);
    YcsbReport report = phase.run();
    BiConsumer<String, Duration> cost =
        (role, time) ->
            costs.add(
                new Cost(
                    workload, role, time.toNanos() / 1_000 / Math.max(report.operations(), 1)));
    cost.accept("client", lastClientTime);
    before.ifPresent(
        it ->
            CpuTime.of(local.orElseThrow())
                .minus(it)
                .byRole()
                .forEach((role, time) -> cost.accept(role.name().toLowerCase(Locale.ROOT), time)));
    check(run, workload, report);
    calls.addAll(report.calls(workload));
    return report;
  }

  private void check(DrillRun run, String workload, YcsbReport report) {
    report.problems().forEach(problem -> run.violations().add(workload + ": " + problem));
    writes += report.writes();
    verifiedReads += report.verifiedReads();
  }

  private Map<String, String> commonProperties(List<Address> coordinators, String table) {
    return Map.of(
        "workload",
        "site.ycsb.workloads.CoreWorkload",
        "db",
        "io.refloat.ycsb.RefloatBinding",
        "refloat.coordinators",
        coordinators.stream().map(Address::toString).collect(Collectors.joining(",")),
        "table",
        table,
        "recordcount",
        Long.toString(plan.records()),
        "threadcount",
        Integer.toString(plan.threads()),
        "dataintegrity",
        "true",
        "hdrhistogram.percentiles",
        "50,99");
  }

  private YcsbReport ycsb(
      List<Path> jars, String phase, Map<String, String> properties, Duration limit)
      throws IOException, InterruptedException {
    Path options = Files.createTempFile(plan.scratch(), "ycsb-", ".options");
    Path output = Files.createTempFile(plan.scratch(), "ycsb-", ".txt");
    List<String> command = Jvm.command(options, jars);
    command.addAll(List.of("-Xmx2g", "site.ycsb.Client", phase));
    properties.forEach((key, value) -> command.addAll(List.of("-p", key + "=" + value)));
    Process ycsb =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      if (!awaitEnd(ycsb, limit.plus(LONGEST_OVERRUN)) || ycsb.exitValue() != 0) {
        throw new IllegalStateException("YCSB failed or hung; see " + output);
      }
      var report = new YcsbReport(Files.readAllLines(output));
      if (report.problems().isEmpty()) {
        Files.delete(output);
      }
      return report;
    } finally {
      ycsb.destroyForcibly();
      Files.delete(options);
    }
  }

  /** The processor time of a process can be read only while it lives. */
  private boolean awaitEnd(Process ycsb, Duration limit) throws InterruptedException {
    long start = System.nanoTime();
    while (!ycsb.waitFor(50, TimeUnit.MILLISECONDS)
        && System.nanoTime() - start < limit.toNanos()) {
      lastClientTime = ycsb.info().totalCpuDuration().orElse(lastClientTime);
    }
    return !ycsb.isAlive();
  }

  /** Keys are "user" and a hash of up to 19 digits, nearly all of which begin with 1000 to 9223. */
  private static List<ByteString> splits(int shards) {
    return IntStream.range(1, shards)
        .mapToObj(i -> ByteString.copyFromUtf8("user" + (100_000_000 + 822_300_000L * i / shards)))
        .toList();
  }
}
