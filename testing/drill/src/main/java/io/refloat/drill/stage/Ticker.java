package io.refloat.drill.stage;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Violation;
import io.refloat.drill.load.Load;
import io.refloat.drill.members.Team;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Says every few seconds how this member's load is going, for whoever pays for the machines. */
final class Ticker implements AutoCloseable {
  private static final int EVERY_S = 5;

  private final DrillRun run;
  private final Load load;
  private final Team team;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Set<String> told = new HashSet<>();
  private Load.Progress last;

  Ticker(DrillRun run, Load load, Team team) {
    this.team = team;
    this.run = run;
    this.load = load;
    last = load.progress();
    timer.scheduleAtFixedRate(this::tick, EVERY_S, EVERY_S, TimeUnit.SECONDS);
  }

  private void tick() {
    Load.Progress now = load.progress();
    run.step(
        "  here: %,d writes/s (%,d in all), %,d unanswered, %,d rows/s scanned%s"
            .formatted(
                (now.writes() - last.writes()) / EVERY_S,
                now.writes(),
                now.unanswered(),
                (now.scannedRows() - last.scannedRows()) / EVERY_S,
                team.awaited().map(whom -> "; waiting " + whom).orElse("")));
    for (Violation violation : now.broken()) {
      if (told.add(violation.promise().name())) {
        run.step("VIOLATION " + violation);
      }
    }
    last = now;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
