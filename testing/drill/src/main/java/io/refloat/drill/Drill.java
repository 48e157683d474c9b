package io.refloat.drill;

/** Applies load and faults to a cluster, and checks what its clients saw against the promises. */
public interface Drill {
  /** Reports broken promises to {@link DrillRun#violations}. Throwing counts as one too. */
  Findings run(DrillRun run) throws Exception;

  /**
   * What a drill measured.
   *
   * @param figures its components become fields of the drill's result, in snake_case
   */
  record Findings(long acknowledgedWrites, Record figures) {}
}
