package io.refloat.drill.simulated.files;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import java.io.IOException;

/** Simulates the file service for consecutive seeds, from the run's own on. */
public record FileServiceSimulation(int seeds, int enoughFailures) implements Drill {
  @Override
  public Findings run(DrillRun run) throws IOException {
    var appends = new WaitTimes();
    var fences = new WaitTimes();
    long writes = 0;
    long faults = 0;
    long digest = 0;
    int done = 0;
    for (int failures = 0; done < seeds && failures < enoughFailures; done++) {
      run.progress("seed %d, %d of %d".formatted(run.seed() + done, done + 1, seeds));
      try {
        long seed = run.seed() + done;
        FileServiceRun.Result result = FileServiceRun.of(seed, versionsOf(seed), appends, fences);
        writes += result.acknowledgedWrites();
        faults += result.faults();
        digest = 31 * digest + result.digest();
      } catch (AssertionError broken) {
        run.violations().add("the simulation failed", broken);
        failures++;
      }
    }
    return new Findings(
        writes,
        new Figures(done, faults, Waits.of(appends), Waits.of(fences), Long.toHexString(digest)));
  }

  private static FileServiceRun.Versions versionsOf(long seed) {
    return switch (Math.floorMod(seed, 6)) {
      case 2 -> FileServiceRun.Versions.OLDEST;
      case 4 -> FileServiceRun.Versions.RISING;
      default -> FileServiceRun.Versions.NEWEST;
    };
  }

  /** The waits are in virtual time, and leave out those that an outage excuses. */
  private record Figures(int seeds, long faults, Waits appends, Waits fences, String digest) {}

  private record Waits(long count, double p99Ms, double p999Ms, double longestMs) {
    static Waits of(WaitTimes times) {
      return new Waits(
          times.count(), times.percentileMs(99), times.percentileMs(99.9), times.longestMs());
    }
  }
}
