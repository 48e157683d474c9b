package io.refloat.drill.bench;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateRequest;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Starves the five members of a catalog, which must share one core with some busy loops, and counts
 * the terms that they go through while a client commits one file after another. Needs Linux.
 */
public record ElectionBench(int busyLoops) implements Drill {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration STARVED_FOR = Duration.ofSeconds(45);

  public ElectionBench {
    if (busyLoops < 0 || busyLoops > 500) {
      throw new IllegalArgumentException("there can be from 0 to 500 busy loops");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.startCluster(ClusterShape.storageOnly(5, 3), Tuning.DEFAULTS);
    var loops = new ArrayList<Process>();
    try (var network = new GrpcNetwork()) {
      var catalog = new CatalogClient(network, Environment.system(), cluster.layout().catalog());
      var names = new CatalogFiles(catalog, run.seed(), PATIENCE);
      long firstTerm = termOf(catalog);
      run.step("starving the catalog");
      starve(cluster, loops);
      var commits = new WaitTimes();
      for (long start = System.nanoTime(); System.nanoTime() - start < STARVED_FOR.toNanos(); ) {
        long sent = System.nanoTime();
        names.commitNext();
        commits.record(sent, System.nanoTime());
      }
      long terms = termOf(catalog) - firstTerm;
      loops.forEach(Process::destroy);
      names.check(run.violations());
      return new Findings(
          names.committed(),
          new Figures(busyLoops, terms, commits.percentileMs(50), commits.longestMs()));
    } finally {
      loops.forEach(Process::destroy);
    }
  }

  private void starve(LocalCluster cluster, List<Process> loops)
      throws IOException, InterruptedException {
    String core = lastCore();
    for (Node member : cluster.layout().withRole(Role.CATALOG)) {
      String pid = Long.toString(cluster.process(member).orElseThrow().pid());
      // It fails for a thread that has just ended, which is harmless.
      start("taskset", "--all-tasks", "--cpu-list", "--pid", core, pid).waitFor();
    }
    String whileWeLive = "while kill -0 " + ProcessHandle.current().pid() + "; do :; done";
    while (loops.size() < busyLoops) {
      loops.add(start("taskset", "--cpu-list", core, "sh", "-c", whileWeLive));
    }
  }

  private static String lastCore() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list"))
        .map(line -> line.replaceAll(".*\\D", ""))
        .findAny()
        .orElseThrow();
  }

  private static Process start(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start();
  }

  private static long termOf(CatalogClient catalog) {
    var request = LocateRequest.getDefaultInstance();
    return catalog.call(CatalogAdminGrpc.getLocateMethod(), request, PATIENCE).getTerm();
  }

  private record Figures(int busyLoops, long newTerms, double commitP50Ms, double longestMs) {}
}
