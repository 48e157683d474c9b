package io.refloat.procedure.core;

import static io.refloat.procedure.lab.Script.holder;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.state.Retention;
import io.refloat.procedure.testing.Rig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** However many procedures come, the ledger stays within its heap and forgets no token early. */
class MemoryTest {
  private static final int HEAP_BYTES = 1 << 20;
  private static final int FAR_TOO_MANY = 5_000;
  private static final Duration WEEK = Duration.ofDays(7);

  private final Rig<Lab, String, String> rig =
      new Rig<>(new LabDomain(), _ -> _ -> {}, Retention.within(HEAP_BYTES));

  @Test
  void outcomesWithLongTextsAreForgottenSooner() {
    IntStream.range(0, 1_000)
        .forEach(i -> refuse(Token.named(i + "\u20ac".repeat(250))).resultNow());

    int kept = rig.view().latestEnded(FAR_TOO_MANY).size();
    assertThat(kept * 500).isPositive().isLessThan(HEAP_BYTES / 16);
  }

  @Test
  void aTokenOutlivesItsOutcomeAndNewOnesAreRefusedUntilItsDayIsOver() {
    var token = Token.of("first", new byte[] {1});
    ProcedureId first = refuse(token).resultNow();
    IntStream.range(0, FAR_TOO_MANY).forEach(i -> refuse(Token.named("later " + i)).isDone());
    rig.runFor(Duration.ofHours(23));
    assertThat(refuse(Token.NONE)).as("the application's own").isCompleted();
    rig.crash();

    assertThat(rig.view().procedure(first)).isEmpty();
    assertThat(submit(token)).isCompletedWithValue(first);
    assertThat(submit(Token.of("first", new byte[] {2})).exceptionNow())
        .hasMessageContaining("different request");
    assertThat(submit(Token.named("new")).exceptionNow()).isInstanceOf(OverloadedException.class);

    rig.runFor(Duration.ofHours(2));
    assertThat(submit(token).resultNow()).isGreaterThan(first);
  }

  @Test
  void clientsAreRefusedWhenLiveProceduresFillTheirShareButTheApplicationIsNot() {
    IntStream.range(0, FAR_TOO_MANY).forEach(i -> submit(Token.named("waiting " + i)).isDone());

    assertThat(rig.view().running()).isBetween(1, HEAP_BYTES / 2_048);
    assertThat(submit(Token.named("new")).exceptionNow()).isInstanceOf(OverloadedException.class);
    assertThat(submit(Token.NONE)).isCompleted();
  }

  private CompletableFuture<ProcedureId> submit(Token token) {
    var reply = rig.engine().transact(it -> it.submit(holder("a"), token, WEEK));
    rig.run();
    return reply;
  }

  private CompletableFuture<ProcedureId> refuse(Token token) {
    var reply =
        rig.engine()
            .transact(
                transaction -> {
                  ProcedureId id = transaction.submit(holder("a"), token, WEEK);
                  transaction.cancel(id, "refused");
                  return id;
                });
    rig.run();
    return reply;
  }
}
