package io.refloat.drill.simulated;

import io.refloat.drill.Drill;
import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.simulated.SimulatedRun.Tally;
import java.util.Map;
import java.util.Set;

/** Simulates consecutive seeds, from the run's own on, one after another. */
public record SimulationDrill(int seeds, int enoughFailures, Set<Part> parts) implements Drill {
  /** The runs that each seed has. */
  public enum Part {
    /** A {@link SimulatedRun}. */
    PLAIN,
    /** A {@link WideRun}. */
    WIDE,
    /** An {@link AnyClocksRun}. */
    EXPIRY,
    /** A {@link SnapshotRun}. */
    SNAPSHOTS,
    /** A {@link FileRun}. */
    FILES
  }

  /**
   * What the seeds did between them.
   *
   * @param operations the splits, merges, moves, alters, creates and drops that completed
   * @param unasked those that the cluster completed by itself, by kind
   * @param digest of every switch between threads: the same seeds give the same digest
   */
  public record Figures(
      int seeds,
      long faults,
      long operations,
      Map<String, Long> unasked,
      Reached reached,
      String digest,
      WideRun.Figures wide) {}

  @Override
  public Findings run(DrillRun run) {
    Tally total = Tally.NOTHING;
    WideRun.Figures wide = WideRun.Figures.NOTHING;
    long digest = 0;
    int done = 0;
    for (int failures = 0; done < seeds && failures < enoughFailures; done++) {
      run.progress("seed %d, %d of %d".formatted(run.seed() + done, done + 1, seeds));
      String doing = "the simulation";
      try {
        if (parts.contains(Part.PLAIN)) {
          SimulatedRun.Result result = SimulatedRun.of(run.seed() + done);
          total = total.plus(result.tally());
          digest = 31 * digest + result.digest();
          doing = "the cold starts";
          ColdStartRun.of(run.seed() + done);
          doing = "the stopped clocks";
          StoppedClocksRun.of(run.seed() + done);
        }
        if (parts.contains(Part.WIDE)) {
          doing = "the wide simulation";
          wide = wide.plus(WideRun.of(run.seed() + done));
        }
        if (parts.contains(Part.EXPIRY)) {
          doing = "expiry under any clocks";
          AnyClocksRun.of(run.seed() + done);
        }
        if (parts.contains(Part.SNAPSHOTS)) {
          doing = "the simulation of snapshots";
          SnapshotRun.of(run.seed() + done);
        }
        if (parts.contains(Part.FILES)) {
          doing = "the simulation of bulk loads and backups";
          FileRun.of(run.seed() + done);
        }
      } catch (AssertionError broken) {
        run.violations().add(doing + " failed", broken);
        failures++;
      }
    }
    return new Findings(
        total.acknowledgedWrites() + wide.model().writes(),
        new Figures(
            done,
            total.faults(),
            total.operations(),
            total.unasked(),
            total.reached(),
            Long.toHexString(digest),
            wide));
  }
}
