package io.refloat.procedure.core;

import static io.refloat.procedure.lab.Script.holder;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Leader;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.lab.Bench;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.testing.Rig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionsTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private final Bench bench = new Bench();

  @Test
  void changesASubmissionAndTheLeadersReactionsAreOneRecordWhoseEffectsWaitForIt() {
    var rig = new Rig<Lab, String, String>(new LabDomain(), _ -> new Mourner());
    CompletableFuture<ProcedureId> reply =
        rig.engine()
            .transact(
                transaction -> {
                  transaction.change("died");
                  return transaction.submit(holder("recovery"));
                });
    Batch<String> batch = rig.next().orElseThrow();

    assertThat(batch.records()).isEqualTo(1);
    assertThat(batch.effects()).containsExactly("flowers");
    assertThat(reply).isNotDone();

    rig.persist(batch);
    rig.crash();
    assertThat(rig.view().state().notes()).containsExactly("died", "mourned");
    assertThat(rig.view().queued()).isEqualTo(1);
    assertThat(reply.exceptionNow()).isInstanceOf(NotActiveException.class);
  }

  @Test
  void throwingBeforeActingRefusesTheRequestAndDoesNoHarm() {
    CompletableFuture<Boolean> reply =
        bench
            .rig
            .engine()
            .transact(
                transaction -> {
                  transaction.send("premature");
                  throw new IllegalArgumentException("no such table");
                });
    bench.rig.run();

    assertThat(reply.exceptionNow()).hasMessage("no such table");
    assertThat(bench.effects).isEmpty();
    assertThat(bench.rig.engine().generation()).isEqualTo(1);
  }

  @Test
  void throwingAfterActingLogsNothingAndTheStateIsReadAfresh() {
    bench.note("before");
    CompletableFuture<Boolean> reply =
        bench
            .rig
            .engine()
            .transact(
                transaction -> {
                  transaction.change("half");
                  throw new IllegalStateException("a bug");
                });
    bench.rig.run();

    assertThat(reply.exceptionNow()).isInstanceOf(NotActiveException.class);
    assertThat(bench.notes()).containsExactly("before");
  }

  @Test
  void aTokenNamesOneProcedureUntilItsOutcomeIsForgotten() {
    ProcedureId id = bench.transact(t -> t.submit(holder("a"), "token", HOUR));
    assertThat(bench.<ProcedureId>transact(t -> t.submit(holder("a"), "token", HOUR)))
        .isEqualTo(id);
    bench.note("release a");
    bench.rig.runFor(Duration.ofHours(23));
    bench.restart();
    assertThat(bench.<ProcedureId>transact(t -> t.submit(holder("a"), "token", HOUR)))
        .isEqualTo(id);
    assertThat(bench.status(id).description()).isEqualTo("a script of 2 steps");

    bench.rig.runFor(Duration.ofHours(25));
    assertThat(bench.rig.view().procedure(id)).isEmpty();
    assertThat(bench.<ProcedureId>transact(t -> t.submit(holder("a"), "token", HOUR)))
        .isGreaterThan(id);
  }

  @Test
  void aTokenIsRememberedHoweverManyProceduresEndAfterIt() {
    ProcedureId id = bench.transact(t -> t.submit(holder("a"), "token", HOUR));
    bench.note("release a");
    var later = holder("later");
    bench.transact(
        t -> IntStream.range(0, 100_000).filter(_ -> t.cancel(t.submit(later), "no")).count());
    bench.restart();

    assertThat(bench.<ProcedureId>transact(t -> t.submit(holder("a"), "token", HOUR)))
        .isEqualTo(id);
  }

  @Test
  void proceduresAreListedByIdInPagesWhetherLiveOrEnded() {
    List.of("a", "b", "c", "d").forEach(name -> bench.submit(holder(name)));
    bench.note("release c");
    bench.note("release a");

    assertThat(list(0, 3, false)).containsExactly(1L, 2L, 3L);
    assertThat(list(3, 3, false)).containsExactly(4L);
    assertThat(list(0, 3, true)).containsExactly(2L, 4L);
  }

  @Test
  void aWatchAnswersWhenItsConditionHoldsOrItsLimitPasses() {
    var engine = bench.rig.engine();
    var twice =
        engine.watch(
            "bell",
            HOUR,
            view -> view.state().count("bell") == 2,
            view -> view.state().count("bell"));
    var never = engine.watch("bell", HOUR, _ -> false, view -> view.clock());
    bench.note("bell");
    assertThat(twice).isNotDone();

    bench.note("bell");
    assertThat(twice).isCompletedWithValue(2);
    bench.rig.runFor(HOUR.multipliedBy(2));
    assertThat(never).isCompletedWithValue(HOUR);
  }

  @Test
  void timersRunOnTimeAndDieWithTheirGeneration() {
    bench.rig.engine().post(t -> t.after(HOUR, later -> later.change("first")));
    bench.rig.engine().post(t -> t.after(HOUR.multipliedBy(2), later -> later.change("second")));
    bench.rig.runFor(HOUR);
    bench.restart();
    bench.rig.runFor(HOUR.multipliedBy(5));

    assertThat(bench.notes()).containsExactly("first");
  }

  @Test
  void whenTooManyAreLiveAClientIsRefusedButTheApplicationIsNot() {
    var waiting = holder("waiting");
    bench.transact(t -> IntStream.range(0, 100_000).mapToObj(_ -> t.submit(waiting)).toList());
    var refused = bench.rig.engine().transact(t -> t.submit(holder("client"), "token", HOUR));
    bench.submit(holder("recovery"));

    assertThat(refused.exceptionNow()).isInstanceOf(OverloadedException.class);
    assertThat(bench.rig.view().state().has("recovery")).isTrue();
  }

  private List<Long> list(long after, int limit, boolean onlyLive) {
    return bench.rig.view().procedures(new ProcedureId(after), limit, onlyLive).stream()
        .map(ProcedureStatus::id)
        .map(ProcedureId::value)
        .toList();
  }

  private static final class Mourner implements Leader<Lab, String, String> {
    @Override
    public void react(Transaction<Lab, String, String> transaction, List<String> changes) {
      if (changes.contains("died")) {
        transaction.change("mourned");
      } else if (changes.contains("mourned")) {
        transaction.send("flowers");
      }
    }

    @Override
    public void perform(List<String> effects) {}
  }
}
