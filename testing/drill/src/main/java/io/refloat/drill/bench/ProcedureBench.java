package io.refloat.drill.bench;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.stage.StorageClients;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.procedure.Engine;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.View;
import io.refloat.procedure.runner.Runner;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.procedure.state.Retention;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/**
 * The procedure engine on the file service: durable steps a second with the shipped settings, with
 * and without procedures blocked behind one lock, in turns; and then the replay of a long log.
 *
 * @param each how long each measurement of steps lasts
 * @param tallies the size of the state, in records like a shard's
 * @param replayRecords how long a log to replay, at least
 */
public record ProcedureBench(Duration each, int tallies, long replayRecords) implements Drill {
  private static final int CLIENTS = 4_000;
  private static final int FEW_CLIENTS = 64;
  private static final int BLOCKED = 10_000;
  private static final int ROUNDS = 3;
  private static final int STUCK_TABLE = Submitters.TABLES;

  public ProcedureBench {
    if (!each.isPositive() || tallies < 1 || replayRecords < 0) {
      throw new IllegalArgumentException("a measurement needs some time and some state");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException, ExecutionException {
    LocalCluster cluster = run.startCluster(ClusterShape.storageOnly(3, 3), Tuning.DEFAULTS);
    String directory = "bench/" + System.currentTimeMillis();
    // At this rate no heap could hold a day's tokens.
    var retention =
        new Retention(
            Duration.ofSeconds(1), Retention.DEFAULT.outcomes(), Runtime.getRuntime().maxMemory());
    RunnerSettings settings = RunnerSettings.named("bench").withRetention(retention);
    try (SharedStorage storage = StorageClients.connect(cluster.layout())) {
      RunnerSettings shipped = settings.withDirectory(new StoragePath(directory + "/steps"));
      var rates = new ArrayList<Rate>();
      long steps = measureRates(run, storage, shipped, rates);
      Restart fromSnapshot = restart(run, storage, shipped, steps);

      RunnerSettings logOnly =
          settings.withDirectory(new StoragePath(directory + "/replay")).withSnapshotEvery(0);
      long replayed = writeLongLog(run, storage, logOnly);
      Restart fromLog = restart(run, storage, logOnly, replayed);
      return new Findings(steps + replayed, new Figures(rates, List.of(fromSnapshot, fromLog)));
    }
  }

  /** Returns the number of changes that it made. */
  private long measureRates(
      DrillRun run, SharedStorage storage, RunnerSettings settings, List<Rate> rates)
      throws InterruptedException, ExecutionException {
    try (Runner<Tallies, Integer, Void> runner = start(storage, settings)) {
      Engine<Tallies, Integer, Void> engine = runner.whenActive().get();
      engine.post(transaction -> IntStream.range(0, tallies).forEach(transaction::change));
      var submitters = new Submitters(engine, CLIENTS, tallies);
      run.step("warming up");
      Thread.sleep(each);
      for (int round = 1; round <= ROUNDS; round++) {
        run.step("measuring steps, round " + round + " of " + ROUNDS);
        rates.add(measure(runner, submitters, 0));
        ProcedureId holder = block(engine);
        rates.add(measure(runner, submitters, BLOCKED));
        if (engine.transact(View::queued).get() < BLOCKED) {
          run.violations().add("procedures got past a lock that was held");
        }
        engine.transact(transaction -> transaction.cancel(holder, "the round is over")).get();
        Submitters.perform(engine, new Count(STUCK_TABLE, BLOCKED - 1), "last-" + round).get();
      }
      submitters.stop();
      run.step("measuring what snapshots cost a core that has time to spare");
      var few = new Submitters(engine, FEW_CLIENTS, tallies);
      for (int round = 1; round <= ROUNDS; round++) {
        rates.add(measure(runner, few, 0));
      }
      few.stop();
      return tallies + submitters.steps() + few.steps() + ROUNDS * (BLOCKED + 1L) * Count.STEPS;
    }
  }

  /** The blocked procedures also queue for the servers that the others are using. */
  private static ProcedureId block(Engine<Tallies, Integer, Void> engine)
      throws InterruptedException, ExecutionException {
    return engine
        .transact(
            transaction -> {
              ProcedureId holder = transaction.submit(new Count(STUCK_TABLE, Count.WHOLE_TABLE));
              IntStream.range(0, BLOCKED)
                  .forEach(i -> transaction.submit(new Count(STUCK_TABLE, i)));
              return holder;
            })
        .get();
  }

  private Rate measure(Runner<Tallies, Integer, Void> runner, Submitters submitters, int blocked)
      throws InterruptedException, ExecutionException {
    var queries = new WaitTimes();
    long snapshots = runner.status().snapshotsWritten();
    long steps = submitters.steps();
    long start = System.nanoTime();
    for (long sent = start; sent - start < each.toNanos(); sent = System.nanoTime()) {
      runner.engine().transact(View::running).get();
      queries.record(sent, System.nanoTime());
    }
    return new Rate(
        submitters.clients(),
        blocked,
        Math.round((submitters.steps() - steps) * 1e9 / (System.nanoTime() - start)),
        runner.status().snapshotsWritten() - snapshots,
        queries.percentileMs(50),
        queries.longestMs());
  }

  private long writeLongLog(DrillRun run, SharedStorage storage, RunnerSettings settings)
      throws InterruptedException, ExecutionException {
    run.step("writing a log of " + replayRecords + " records");
    try (Runner<Tallies, Integer, Void> runner = start(storage, settings)) {
      var submitters = new Submitters(runner.whenActive().get(), CLIENTS, tallies);
      while (runner.status().recordsWritten() < replayRecords) {
        runner.engine().transact(View::running).get();
      }
      submitters.stop();
      return submitters.steps();
    }
  }

  /** From a new runner, in this warm JVM, to the end of a new procedure. */
  private static Restart restart(
      DrillRun run, SharedStorage storage, RunnerSettings settings, long changes)
      throws InterruptedException, ExecutionException {
    run.step("restarting");
    long start = System.nanoTime();
    try (Runner<Tallies, Integer, Void> runner = start(storage, settings)) {
      Submitters.perform(runner.whenActive().get(), new Count(0, 0), "after the restart").get();
      double seconds = Math.round((System.nanoTime() - start) / 1e7) / 100.0;
      long found = runner.engine().transact(view -> view.state().total()).get() - Count.STEPS;
      if (found != changes) {
        run.violations().add(changes + " changes were acknowledged, but a restart found " + found);
      }
      return new Restart(settings.snapshotEvery() > 0, runner.status().recordsRead(), seconds);
    }
  }

  private static Runner<Tallies, Integer, Void> start(
      SharedStorage storage, RunnerSettings settings) {
    return Runner.start(Environment.system(), storage, new Tallies.Rules(), _ -> _ -> {}, settings);
  }

  private record Figures(List<Rate> rates, List<Restart> restarts) {}

  /** Queries wait behind the clients' work, and for an append. */
  private record Rate(
      int clients,
      int blocked,
      long stepsPerS,
      long snapshots,
      double queryP50Ms,
      double queryLongestMs) {}

  private record Restart(boolean withSnapshots, long recordsRead, double seconds) {}
}
