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
import io.refloat.protocol.files.CatalogStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.IntConsumer;

/**
 * Fills a catalog of three members, each a process with a heap of 2 GB, through its real calls.
 * Then times a restart of all three, a member's return with an empty disk, single calls, and the
 * silent loss of the leader. The files are names and placements only: no node holds their bytes.
 */
public record CatalogBench(int files) implements Drill {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int SINGLE_CALLS = 2_000;
  private static final int SILENT_LEADERS = 5;

  public CatalogBench {
    if (files < 1) {
      throw new IllegalArgumentException("the catalog needs at least one file");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException, ExecutionException {
    Tuning heap = Tuning.DEFAULTS.withJvmOptions(node -> node.role() == Role.CATALOG, "-Xmx2g");
    LocalCluster cluster = run.startCluster(ClusterShape.storageOnly(3, 3), heap);
    try (var network = new GrpcNetwork()) {
      var catalog = new CatalogClient(network, Environment.system(), cluster.layout().catalog());
      var names = new CatalogFiles(catalog, run.seed(), PATIENCE);
      Fill fill = fill(run, names);
      run.step("restarting all members");
      double restartS = restart(cluster, names);
      run.step("checking every name");
      names.check(run.violations());
      run.step("wiping one member");
      double wipedS = wipeOne(cluster, catalog);
      run.step("timing single calls");
      WaitTimes writes = timeEach(_ -> names.commitNext());
      WaitTimes reads = timeEach(i -> names.lookUp(i % files));
      run.step("silencing leaders");
      List<Double> silentLeaderS = silenceLeaders(cluster, catalog, names);
      names.check(run.violations());
      var calls = new Calls(Times.of(writes), Times.of(reads));
      return new Findings(
          names.committed(), new Figures(files, restartS, wipedS, silentLeaderS, fill, calls));
    }
  }

  private Fill fill(DrillRun run, CatalogFiles names)
      throws InterruptedException, ExecutionException {
    long start = System.nanoTime();
    WaitTimes commits = names.commitMany(files, done -> run.progress(done + " files committed"));
    return new Fill(Math.round(files / secondsSince(start)), Times.of(commits));
  }

  /** From the launch of the processes until a new file has been committed. */
  private static double restart(LocalCluster cluster, CatalogFiles names)
      throws IOException, InterruptedException {
    List<Node> members = cluster.layout().withRole(Role.CATALOG);
    cluster.kill(members);
    long start = System.nanoTime();
    cluster.launch(members);
    names.commitNext();
    return secondsSince(start);
  }

  private static double wipeOne(LocalCluster cluster, CatalogClient catalog)
      throws IOException, InterruptedException {
    awaitAllMembers(catalog);
    Node member = cluster.layout().withRole(Role.CATALOG).getFirst();
    cluster.kill(List.of(member));
    cluster.disk(member).wipe();
    long start = System.nanoTime();
    cluster.launch(List.of(member));
    awaitAllMembers(catalog);
    return secondsSince(start);
  }

  /** From the moment that the leader freezes until a new file has been committed. */
  private static List<Double> silenceLeaders(
      LocalCluster cluster, CatalogClient catalog, CatalogFiles names) throws InterruptedException {
    var seconds = new ArrayList<Double>();
    while (seconds.size() < SILENT_LEADERS) {
      List<String> leading =
          awaitAllMembers(catalog).getMembersList().stream()
              .filter(CatalogStatus.Member::getLeader)
              .map(CatalogStatus.Member::getAddress)
              .toList();
      List<Node> leader =
          cluster.layout().nodes().stream()
              .filter(node -> leading.contains(node.address().toString()))
              .toList();
      long start = System.nanoTime();
      cluster.pause(leader);
      names.commitNext();
      seconds.add(secondsSince(start));
      cluster.resume(leader);
    }
    return seconds;
  }

  private static CatalogStatus awaitAllMembers(CatalogClient catalog) throws InterruptedException {
    for (long start = System.nanoTime(); secondsSince(start) < PATIENCE.toSeconds(); ) {
      CatalogStatus status = catalog.status(PATIENCE);
      if (status.getMembersList().stream().allMatch(CatalogStatus.Member::getAlive)) {
        return status;
      }
      Thread.sleep(20);
    }
    throw new IllegalStateException("a member of the catalog did not come back");
  }

  private static WaitTimes timeEach(IntConsumer call) {
    var times = new WaitTimes();
    for (int i = 0; i < SINGLE_CALLS; i++) {
      long start = System.nanoTime();
      call.accept(i);
      times.record(start, System.nanoTime());
    }
    return times;
  }

  private static double secondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
  }

  private record Figures(
      int files,
      double restartS,
      double wipedMemberS,
      List<Double> silentLeaderS,
      Fill fill,
      Calls singleCalls) {}

  private record Fill(long commitsPerS, Times commit) {}

  private record Calls(Times write, Times read) {}

  private record Times(double p50Ms, double p99Ms, double longestMs) {
    static Times of(WaitTimes times) {
      return new Times(times.percentileMs(50), times.percentileMs(99), times.longestMs());
    }
  }
}
