package io.refloat.procedure;

import java.util.List;
import java.util.Optional;

/**
 * A procedure as an operator sees it.
 *
 * @param step the name of the step that is being run or undone, or empty
 * @param reason why it is rolling back, rolled back or is being retried, or empty
 * @param blockers for a queued procedure, the first few that are in its way
 * @param children those that are live
 * @param submitter as given to {@link Transaction#attribute}, or empty
 * @param endedMicros 0 while it is live
 * @param deadlineMicros when, by the wall clock, it will be rolled back unless it has committed; or
 *     0
 */
public record ProcedureStatus(
    ProcedureId id,
    Optional<ProcedureId> parent,
    String kind,
    String description,
    State state,
    String step,
    Steps steps,
    boolean committed,
    String reason,
    List<Blocker> blockers,
    List<ProcedureId> children,
    String submitter,
    long submittedMicros,
    long endedMicros,
    long deadlineMicros) {

  /** Whether it has completed or rolled back. */
  public boolean ended() {
    return state == State.COMPLETED || state == State.ROLLED_BACK;
  }

  /** Where a procedure is in its life. */
  public enum State {
    /** Waiting for its locks. */
    QUEUED,
    RUNNING,
    ROLLING_BACK,
    /** A step or undo keeps failing where there is no way back, and is being retried. */
    STUCK,
    COMPLETED,
    ROLLED_BACK
  }

  /**
   * A live procedure's plan, and how far it has come.
   *
   * @param commit as {@link Plan#commitPosition} gives it
   */
  public record Steps(List<String> names, int current, int commit) {
    /** An outcome does not keep its plan. */
    public static final Steps ENDED = new Steps(List.of(), 0, -1);
  }

  /** A procedure that {@code holds} a resource, or else is ahead in the queue for it. */
  public record Blocker(Resource resource, ProcedureId procedure, boolean holds) {}
}
