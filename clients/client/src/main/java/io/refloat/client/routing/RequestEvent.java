package io.refloat.client.routing;

import com.google.protobuf.Message;
import io.refloat.client.routing.RequestFailure.Reason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What can happen to a request, with all that the {@link RequestMachine} must know of it. */
sealed interface RequestEvent {
  /** The events that need no more said. */
  enum Plain implements RequestEvent {
    /** It is new, or there is news of its shard. */
    ROUTE,
    /** No map shows its row. */
    NO_ROUTE,
    /** Its caller has left. */
    ABANDON,
    /** An error of the JVM may have dropped any step, so whatever it waits for may never come. */
    START_OVER
  }

  /**
   * The map shows its row in this shard.
   *
   * @param loss why no answer about the table can be believed, if so
   */
  record Located(ShardRoute route, TablePin.Fit fit, @Nullable String loss)
      implements RequestEvent {}

  /** Its shard lets it go, and takes no change with a stamp below this. */
  record LetThrough(long lowestStamp) implements RequestEvent {}

  /** Its shard has no owner, or is thought not to serve, and will let it go when that changes. */
  record HeldBack(String trouble) implements RequestEvent {}

  /** It is the one that finds out whether its shard serves again. */
  record ChosenAsScout(Duration hint) implements RequestEvent {}

  /** The wait that had this number has passed, or is no longer needed. */
  record PauseOver(int pause) implements RequestEvent {}

  /** A call is about to take it. */
  record Leaving(Attempt attempt) implements RequestEvent {}

  record Answered(Message answer) implements RequestEvent {}

  /** An attempt that had left was refused or lost. */
  record SetBack(Attempt attempt, Setback setback) implements RequestEvent {}

  /** Its server, or that server's queue, wants no more for now. */
  record TurnedAway(Attempt attempt, Setback setback) implements RequestEvent {}

  /** With {@code retryAfter}, it is refused for overload. */
  record GivenUp(Reason reason, String message, @Nullable Duration retryAfter)
      implements RequestEvent {
    GivenUp(Reason reason, String message) {
      this(reason, message, null);
    }
  }
}
