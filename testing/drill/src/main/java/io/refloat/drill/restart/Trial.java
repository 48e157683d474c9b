package io.refloat.drill.restart;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.DrillRun;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.StorageClients;
import io.refloat.environment.Environment;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.procedure.log.ProcedureLogPaths;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One run of the {@link RestartDrill}, from top to bottom. */
final class Trial {
  /** The brief's limit for a restart. */
  private static final Duration LONGEST_RESTART = Duration.ofSeconds(30);

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUEUE_EVERY = Duration.ofMillis(200);
  private static final int WRITERS = 2_000;
  private static final int TAIL_WRITERS = 100;

  /**
   * Three quarters of the way to the next snapshot, which heartbeats and bytes also bring nearer.
   */
  private static final long LONGEST_TAIL = RunnerSettings.USUAL_SNAPSHOT_EVERY * 3 / 4;

  private final DrillRun run;
  private final RestartPlan plan;
  private final LocalCluster cluster;
  private final RestartWorkload workload;
  private final Node first;
  private final Node second;

  /** Until an operation completed: the time, what its coordinator used, and what that had read. */
  private record Comeback(Duration time, Duration cpu, long entriesRead) {}

  Trial(DrillRun run, RestartPlan plan, LocalCluster cluster, RestartWorkload workload) {
    this.run = run;
    this.plan = plan;
    this.cluster = cluster;
    this.workload = workload;
    first = cluster.layout().withRole(Role.COORDINATOR).get(0);
    second = cluster.layout().withRole(Role.COORDINATOR).get(1);
  }

  RestartDrill.Figures run() throws Exception {
    long written = writeLog();
    cluster.tune(Tuning.DEFAULTS);
    Comeback replay = restart("with no snapshot");
    if (replay.entriesRead() < written) {
      run.violations()
          .add("only %d of %d entries were read".formatted(replay.entriesRead(), written));
    }
    writePastASnapshot();
    Comeback restart = restart("from a snapshot");
    Comeback takeover = takeOver();
    run.step("cancelling the hold, and running what was queued");
    workload.windUp();
    return new RestartDrill.Figures(
        plan.servers(),
        plan.shards(),
        plan.live(),
        written,
        replay.entriesRead(),
        seconds(replay.time()),
        seconds(replay.cpu()),
        restart.entriesRead(),
        seconds(restart.time()),
        seconds(restart.cpu()),
        seconds(takeover.time()),
        seconds(takeover.cpu()));
  }

  /** Returns the number of entries, and leaves {@code first} active with its log open. */
  private long writeLog() throws Exception {
    run.step("creating %,d shards on %d stand-in servers".formatted(plan.shards(), plan.servers()));
    workload.found();
    long written = ask(first).getRecordsWritten() + ask(second).getRecordsWritten();
    cluster.kill(List.of(first, second));
    run.step("writing %,d entries".formatted(plan.entries()));
    try (var embedded = new EmbeddedCoordinator(cluster, first, workload.network)) {
      churnThrough(embedded);
      embedded.finish(run.violations());
      written += embedded.entriesWritten();
    }
    // The embedded hands over in good order, but a timed restart is to follow a crash.
    run.step("starting a coordinator, to be killed");
    cluster.start(List.of(first));
    workload.churn.probe();
    return written + ask(first).getRecordsWritten();
  }

  /** The queued operations are spread through the log. */
  private void churnThrough(EmbeddedCoordinator embedded) throws Exception {
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> churning =
          thread.submit(
              () -> {
                workload.churn.runUntil(WRITERS, () -> embedded.entriesWritten() >= plan.entries());
                return null;
              });
      while (!churning.isDone()) {
        long done = Math.min(embedded.entriesWritten(), plan.entries());
        run.progress("writing %,d entries: %,d so far".formatted(plan.entries(), done));
        workload.held.growTo((int) (plan.live() * done / plan.entries()));
        Thread.sleep(QUEUE_EVERY);
      }
      churning.get();
    }
    workload.held.growTo(plan.live());
  }

  private void writePastASnapshot() throws Exception {
    run.step("waiting for a snapshot");
    try (SharedStorage storage = StorageClients.connect(cluster.layout())) {
      ProcedureLogPaths layout = RunnerSettings.named(first.name()).layout();
      Stage.await("there is a snapshot", () -> !layout.snapshots(storage).isEmpty());
    }
    long tail = Math.min(LONGEST_TAIL, plan.entries());
    run.step("writing %,d entries after it".formatted(tail));
    workload.churn.runUntil(TAIL_WRITERS, () -> ask(first).getRecordsWritten() >= tail);
  }

  private Comeback restart(String how) throws IOException, InterruptedException {
    run.step("killing the coordinator, and restarting it " + how);
    cluster.kill(List.of(first));
    long start = System.nanoTime();
    cluster.launch(List.of(first));
    return comeback("a restart " + how, first, start, Duration.ZERO);
  }

  private Comeback takeOver() throws IOException, InterruptedException {
    run.step("starting a standby");
    cluster.start(List.of(second));
    Stage.await("it has caught up", this::standbyHasCaughtUp);
    if (ask(second).getActive()) {
      run.violations().add("the standby took over from a healthy coordinator");
    }
    run.step("freezing the active coordinator");
    Duration cpuBefore = cpuOf(second);
    long start = System.nanoTime();
    cluster.pause(List.of(first));
    Comeback comeback = comeback("a takeover", second, start, cpuBefore);
    cluster.resume(List.of(first));
    return comeback;
  }

  /** The channel may go on refusing for a moment after the process has begun to listen. */
  private boolean standbyHasCaughtUp() {
    LocateReply standby =
        CoordinatorView.ask(workload.network, List.of(second.address()), ASK_TIMEOUT)
            .answers()
            .get(second.address());
    return standby != null && standby.getGeneration() >= ask(first).getGeneration();
  }

  private Comeback comeback(String what, Node node, long startNanos, Duration cpuBefore) {
    workload.churn.probe();
    Duration time = Environment.system().since(startNanos);
    var comeback = new Comeback(time, cpuOf(node).minus(cpuBefore), ask(node).getRecordsRead());
    run.step("%s took %.1f s; checking the state".formatted(what, seconds(time)));
    if (time.compareTo(LONGEST_RESTART) > 0) {
      run.violations()
          .add(
              "%s took %.1f s, and the limit is %d s"
                  .formatted(what, seconds(time), LONGEST_RESTART.toSeconds()));
    }
    workload.check("after " + what);
    return comeback;
  }

  private Duration cpuOf(Node node) {
    return cluster.process(node).orElseThrow().cpuTime();
  }

  private LocateReply ask(Node node) {
    return workload
        .network
        .call(
            node.address(),
            AdminGrpc.getLocateMethod(),
            LocateRequest.getDefaultInstance(),
            ASK_TIMEOUT)
        .join();
  }
}
