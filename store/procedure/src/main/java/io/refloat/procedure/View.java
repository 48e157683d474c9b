package io.refloat.procedure;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What can be read on the core's thread. Nothing mutable may be carried away from it. */
public interface View<S> {
  /** The state, to be read only. */
  S state();

  /**
   * For how long there has been an active process, as far as that was {@linkplain Leader#believed
   * believed}. It may stand still, but never goes back while one lasts.
   */
  Duration clock();

  /** In microseconds since 1970, while the {@link Leader} has more than one clock's word for it. */
  OptionalLong timeOfDay();

  /** The wall clock, for display. */
  long wallMicros();

  /** A procedure that is live, or that ended recently enough to be remembered. */
  Optional<ProcedureStatus> procedure(ProcedureId id);

  /** Whether half of the room for tokens is taken. */
  boolean isShortOfTokens();

  /** Whether any procedure has had that id, even one that is forgotten. */
  boolean wasIssued(ProcedureId id);

  /**
   * The procedure that was submitted with {@code token}, if that is still remembered. It may be so
   * for longer than the procedure's outcome.
   *
   * @throws IllegalArgumentException if the token has been used for another request
   */
  Optional<ProcedureId> submitted(Token token);

  /** The same, whatever the request was. */
  default Optional<ProcedureId> submitted(String token) {
    return submitted(Token.named(token));
  }

  /** Up to {@code limit} procedures with ids above {@code after}, by rising id. */
  List<ProcedureStatus> procedures(ProcedureId after, int limit, boolean onlyLive);

  /** Of the ended procedures that are remembered, up to {@code limit} by falling id. */
  List<ProcedureStatus> latestEnded(int limit);

  /** The live procedures of a class, also those that wait for their locks. Looks at every one. */
  <P> List<P> live(Class<P> kind);

  /** The live procedures that were submitted as attended. */
  List<ProcedureId> attended();

  /** Whether it waits for {@link Transaction#confirmAttended}. Its id is woken as that begins. */
  boolean awaitsSubmitter(ProcedureId id);

  /** Whether a procedure that asked for these locks now would have them at once. */
  boolean areFree(List<Lock> locks);

  /** How many procedures hold their locks and have not ended. */
  int running();

  /** How many procedures wait for their locks. */
  int queued();

  /** How many of those want that resource, or a part of it. */
  int queuedFor(Resource resource);

  /** How many procedures are stuck. Looks at every live one. */
  int stuck();
}
