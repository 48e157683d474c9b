package io.refloat.drill;

import io.refloat.drill.load.DrillClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How a drill went.
 *
 * @param findings absent if the drill could not finish, which is then among the violations
 * @param evidence the folders of logs and the histories that were kept because something went wrong
 */
public record Verdict(
    long seed,
    List<String> violations,
    Optional<Drill.Findings> findings,
    List<Path> evidence,
    DrillClock.Figures clock) {
  public boolean ok() {
    return violations.isEmpty();
  }
}
