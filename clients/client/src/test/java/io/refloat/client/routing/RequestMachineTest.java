package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.routing.RequestEvent.Answered;
import io.refloat.client.routing.RequestEvent.GivenUp;
import io.refloat.client.routing.RequestEvent.Leaving;
import io.refloat.client.routing.RequestEvent.LetThrough;
import io.refloat.client.routing.RequestEvent.Located;
import io.refloat.client.routing.RequestEvent.PauseOver;
import io.refloat.client.routing.RequestEvent.Plain;
import io.refloat.client.routing.RequestEvent.SetBack;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.client.routing.RequestMachine.Action;
import io.refloat.client.routing.RequestMachine.Step;
import io.refloat.client.routing.Setback.Effect;
import io.refloat.client.routing.Setback.Next;
import io.refloat.protocol.data.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Gives one write its events in any order, and compares it with a record of its copies. */
class RequestMachineTest {
  private static final List<ShardRoute> ROUTES =
      List.of(
          Attempts.route(1, 1), Attempts.route(1, 1), Attempts.route(1, 2), Attempts.route(2, 1));

  @Test
  void whateverHappensAWriteKeepsItsNameAndItsTableAndItsFailureTellsTheTruth() {
    int failedInDoubt = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var life = new Life(new Random(seed));
      for (int i = 0; i < 40 && life.state.ending() == null; i++) {
        life.take(life.anyEvent());
      }
      life.take(new GivenUp(Reason.TIMED_OUT, "late"));

      RequestFailure failure = Objects.requireNonNull(life.state.ending()).failure();
      if (failure != null) {
        assertThat(failure.mayHaveApplied())
            .as("seed %d", seed)
            .isEqualTo(!life.unrefuted.isEmpty());
        failedInDoubt += failure.mayHaveApplied() ? 1 : 0;
      }
      assertThat(life.take(life.anyEvent())).isIn(Action.NONE, Action.COMPLETE);
      assertThat(Objects.requireNonNull(life.state.ending()).failure()).isSameAs(failure);
    }
    assertThat(failedInDoubt).isBetween(2_000, 18_000);
  }

  private static final class Life {
    final Random random;
    final Request request = Attempts.request(RequestKind.WRITE, "t", 1);
    final List<Attempt> queued = new ArrayList<>();
    final List<Attempt> inFlight = new ArrayList<>();

    /** The copies that are not known to have changed nothing. */
    final List<Attempt> unrefuted = new ArrayList<>();

    RequestState state = RequestState.first(1);
    boolean isAbandoned;
    long nextStamp = 2;

    Life(Random random) {
      this.random = random;
    }

    RequestEvent anyEvent() {
      int kind = random.nextInt(100);
      if (kind < 30 && !queued.isEmpty()) {
        return new Leaving(queued.remove(random.nextInt(queued.size())));
      } else if (kind < 60 && !inFlight.isEmpty()) {
        return anyReplyTo(inFlight.remove(random.nextInt(inFlight.size())));
      } else if (kind < 75) {
        return new PauseOver(random.nextInt(3));
      } else if (kind == 98) {
        isAbandoned = true;
        return Plain.ABANDON;
      }
      return kind < 95 ? Plain.ROUTE : Plain.START_OVER;
    }

    RequestEvent anyReplyTo(Attempt attempt) {
      if (random.nextInt(20) == 0) {
        return new Answered(Outcome.getDefaultInstance());
      }
      Effect effect = random.nextInt(5) == 0 ? Effect.UNKNOWN : Effect.NONE;
      if (effect == Effect.NONE) {
        unrefuted.remove(attempt);
      }
      Next next = List.of(Next.values()).get(random.nextInt(Next.values().length));
      return new SetBack(
          attempt,
          new Setback(
              effect, next, "no", Duration.ZERO, Setback.Fault.OTHER, Reason.INVALID, nextStamp++));
    }

    Action take(RequestEvent event) {
      Step step = RequestMachine.next(request, state, event);
      state = step.state();
      switch (step.action()) {
        case LOCATE, PAUSE_LANE ->
            take(new Located(ROUTES.get(random.nextInt(4)), TablePin.Fit.ALLOWED, null));
        case ASK_SHARD -> take(new LetThrough(nextStamp++));
        case ENQUEUE -> queued.add(Objects.requireNonNull(state.attempt()));
        case SEND -> send(((Leaving) event).attempt());
        default -> {}
      }
      return step.action();
    }

    void send(Attempt attempt) {
      assertThat(isAbandoned).isFalse();
      for (Attempt earlier : unrefuted) {
        assertThat(attempt.stamp).isEqualTo(earlier.stamp);
        assertThat(attempt.tableId()).isEqualTo(earlier.tableId());
      }
      inFlight.add(attempt);
      unrefuted.add(attempt);
    }
  }
}
