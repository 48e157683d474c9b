package io.refloat.client.routing;

import io.grpc.Status;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NoRoom;
import io.refloat.protocol.WrongClusterException;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.sockets.FileDescriptors;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Why an attempt did not succeed, as what it did and what to do next. Every refusal and every lost
 * call is turned into one here, and nothing else looks at their reasons. So a new kind of refusal
 * is one more case in {@link #of}.
 *
 * @param hint the least time to wait; with zero the client chooses
 * @param reason with {@link Next#GIVE_UP}
 * @param stamp with {@link Next#STAMP_ANEW}
 */
record Setback(
    Effect effect,
    Next next,
    String message,
    Duration hint,
    Fault fault,
    @Nullable Reason reason,
    long stamp) {
  private static final String DENIED = "permission denied: the certificate's role forbids this";

  static final Setback THREAD_IS_BEHIND =
      retry(Effect.NONE, Next.SHED, "this client is given more than its processors can send")
          .after(Duration.ofSeconds(1));

  /** Of this attempt. An earlier one may have had another. */
  enum Effect {
    NONE,
    UNKNOWN
  }

  enum Next {
    GIVE_UP,
    /** It keeps its place in its lane. */
    RETRY_AT_ONCE,
    /** It waits alone. */
    BACK_OFF,
    /** The same, but only until its caller has shown that it still waits. */
    ASK_CALLER,
    /** It keeps its place, and its whole lane waits. */
    PAUSE_LANE,
    /** It keeps its place, and waits with all that is for its server: see {@link Reachability}. */
    AWAIT_SERVER,
    /** All of its shard's requests wait, but for one that tries again. */
    AWAIT_SHARD,
    /** It ends as overloaded, unless it may have been applied or its work can wait. */
    SHED,
    /** It backs off with a later stamp, unless an attempt may have been applied. */
    STAMP_ANEW
  }

  /** What a request counts, since it changes its later attempts. */
  enum Fault {
    OTHER,
    /** Its shard had too much to do, so its pause is a wait for its turn. */
    CROWDED_OUT,
    /** Its next copy may take longer on its way. */
    HELD_UP,
    /** One try may have been held up, but a few show that the clock is wrong. */
    CLOCK_BEHIND
  }

  /** What a refusal taught the client, where that decides what comes next. */
  interface Lessons {
    /** A stamp that the shard will take. */
    long stampAbove(Attempt attempt, long horizon);

    /** Whether the next attempt will know more of the table's families. */
    boolean learnFamilies(Attempt attempt, Refusal refusal);

    /** Its server has shed it. Whether there is the time and the budget to try again. */
    boolean mayRetryShed(Attempt attempt, Refusal refusal);
  }

  boolean keepsItsTurn() {
    return effect == Effect.NONE
        && (next == Next.RETRY_AT_ONCE || next == Next.PAUSE_LANE || fault == Fault.CROWDED_OUT);
  }

  /** For a new request that its server does not want for so long. */
  static Setback rationed(Duration hint) {
    return retry(Effect.NONE, Next.SHED, "its server is offered more than it can do").after(hint);
  }

  static Setback retry(Effect effect, Next next, String message) {
    return new Setback(effect, next, message, Duration.ZERO, Fault.OTHER, null, 0);
  }

  private static Setback giveUp(Effect effect, Reason reason, String message) {
    return new Setback(effect, Next.GIVE_UP, message, Duration.ZERO, Fault.OTHER, reason, 0);
  }

  static Setback of(Refusal refusal, Attempt attempt, Lessons lessons) {
    String why = refusal.getMessage().isEmpty() ? refusal.getReason().name() : refusal.getMessage();
    Duration hint = Duration.ofMillis(refusal.getRetryAfterMillis());
    // A server's hint says nothing about a copy that was sent with no time left.
    Setback later =
        retry(Effect.NONE, Next.BACK_OFF, why).after(attempt.wasUnwanted ? Duration.ZERO : hint);
    return switch (refusal.getReason()) {
      case NOT_SERVING -> later.then(Next.AWAIT_SHARD);
      case OVERLOADED ->
          refusal.getShed()
              ? later
                  .after(hint)
                  .then(lessons.mayRetryShed(attempt, refusal) ? Next.BACK_OFF : Next.SHED)
              : overloaded(refusal, attempt, later, hint);
      case FAILED -> refusal.getClockBehind() ? clockBehind(attempt, later) : later;
      case FORGOTTEN ->
          forgotten(attempt, later, lessons.stampAbove(attempt, refusal.getHorizon()));
      case FAMILIES_CHANGED ->
          lessons.learnFamilies(attempt, refusal) ? later.then(Next.RETRY_AT_ONCE) : later;
      case INVALID -> later.ending(whyInvalid(refusal));
      case STORAGE_FULL -> later.ending(Reason.STORAGE_FULL);
      case FAMILY_DROPPED -> later.ending(Reason.FAMILY_DROPPED);
      case UNCERTAIN, UNRECOGNIZED, REASON_UNSPECIFIED ->
          retry(Effect.UNKNOWN, Next.BACK_OFF, why).after(later.hint);
    };
  }

  private static Reason whyInvalid(Refusal refusal) {
    if (refusal.getLimit() == Refusal.Limit.PAUSE) {
      return Reason.PAUSED;
    }
    if (refusal.getDenied()) {
      return Reason.DENIED;
    }
    if (refusal.getBarred() != Refusal.Bar.NOT_BARRED) {
      return refusal.getBarred() == Refusal.Bar.DISABLED ? Reason.TABLE_DISABLED : Reason.READ_ONLY;
    }
    if (refusal.getTooLarge()) {
      return Reason.TOO_LARGE;
    }
    return refusal.getNoSuchFamily() ? Reason.NO_SUCH_FAMILY : Reason.INVALID;
  }

  private static Setback overloaded(
      Refusal refusal, Attempt attempt, Setback later, Duration hint) {
    if (refusal.getHoldBack()) {
      return later.then(Next.PAUSE_LANE).after(hint);
    }
    if (!hint.isZero() && !refusal.getAskCaller()) {
      return later.counting(Fault.CROWDED_OUT);
    }
    Setback counted = hint.isZero() && !attempt.wasUnwanted ? later.counting(Fault.HELD_UP) : later;
    // On a row that is often retried, a caller's answer is too old by the end of a pause.
    return refusal.getAskCaller() ? counted.then(Next.ASK_CALLER) : counted;
  }

  /** Only a change's author can read its clock anew. */
  private static Setback clockBehind(Attempt attempt, Setback later) {
    if (!(attempt.request.body instanceof Change change)) {
      return later;
    }
    return change.getAuthorAheadMicros() < 0
        ? later.ending(Reason.AUTHOR_BEHIND)
        : later.counting(Fault.CLOCK_BEHIND);
  }

  /** Another client may have sent a change with a shared id, so that cannot be stamped anew. */
  private static Setback forgotten(Attempt attempt, Setback later, long stamp) {
    return attempt.request.body instanceof Change change && change.getSharedId().getStamp() != 0
        ? later.ending(Reason.FORGOTTEN)
        : new Setback(
            Effect.NONE, Next.STAMP_ANEW, later.message, later.hint, Fault.OTHER, null, stamp);
  }

  /** For a call of which nothing more will be heard. With no failure, its reply made no sense. */
  static Setback ofLost(SentCall sent, Address server, @Nullable Throwable failure) {
    Status status = failure == null ? Status.INTERNAL : Status.fromThrowable(failure);
    Status.Code code = status.getCode();
    String trouble =
        WrongClusterException.messageIn(failure)
            .orElse("the call to " + server + " ended with " + code + causeOf(status));
    if (!sent.isHeardOf() && code == Status.Code.PERMISSION_DENIED) {
      return giveUp(Effect.NONE, Reason.DENIED, DENIED);
    }
    if (!sent.isHeardOf() && failure != null && Network.neverSent(failure)) {
      return retry(Effect.NONE, Next.AWAIT_SERVER, trouble);
    }
    // The server would not parse it again either. Those of a batch come apart as they back off.
    if (code == Status.Code.INVALID_ARGUMENT && sent.call.attempts().size() == 1) {
      return giveUp(Effect.UNKNOWN, Reason.INVALID, trouble + ": " + status.getDescription());
    }
    boolean hadNoRoom =
        code == Status.Code.RESOURCE_EXHAUSTED && sent.call.lanes().get(0).key.bulky();
    Effect effect = !sent.isHeardOf() && NoRoom.isWhy(status) ? Effect.NONE : Effect.UNKNOWN;
    return retry(effect, hadNoRoom ? Next.PAUSE_LANE : Next.BACK_OFF, trouble);
  }

  /** These would otherwise look like a server that is down. */
  private static String causeOf(Status status) {
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      if (cause instanceof SSLException) {
        return ", in TLS: " + cause.getMessage();
      }
      if (cause instanceof FileDescriptors.NoneLeftException) {
        return ", since " + cause.getMessage();
      }
    }
    return "";
  }

  private Setback then(Next other) {
    return new Setback(effect, other, message, hint, fault, reason, stamp);
  }

  private Setback after(Duration wait) {
    return new Setback(effect, next, message, wait, fault, reason, stamp);
  }

  private Setback counting(Fault counted) {
    return new Setback(effect, next, message, hint, counted, reason, stamp);
  }

  private Setback ending(Reason why) {
    return giveUp(effect, why, message);
  }
}
