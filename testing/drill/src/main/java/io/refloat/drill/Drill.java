package io.refloat.drill;

import java.util.List;

/** Applies load and faults to a cluster, and checks what its clients saw against the promises. */
public interface Drill {
  /** Reports broken promises to {@link DrillRun#violations}. Throwing counts as one too. */
  Findings run(DrillRun run) throws Exception;

  /** Figures of a run whose set-up the cluster's own life may have cut short. */
  interface MayFallShort {
    /** They break no promise. But unless there are none, this was not the run that was planned. */
    List<String> shortfalls();
  }

  /**
   * What a drill measured.
   *
   * @param figures its components become fields of the drill's result, in snake_case
   */
  record Findings(long acknowledgedWrites, Record figures) {}
}
