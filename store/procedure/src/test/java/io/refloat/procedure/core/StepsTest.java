package io.refloat.procedure.core;

import static io.refloat.procedure.ProcedureStatus.State.COMPLETED;
import static io.refloat.procedure.ProcedureStatus.State.ROLLED_BACK;
import static io.refloat.procedure.ProcedureStatus.State.RUNNING;
import static io.refloat.procedure.ProcedureStatus.State.STUCK;
import static io.refloat.procedure.lab.Script.ask;
import static io.refloat.procedure.lab.Script.await;
import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.note;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Action;
import io.refloat.procedure.Plan;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import io.refloat.procedure.lab.Bench;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepsTest {
  private static final Action<Lab, String, String> THROWS_UNTIL_FIXED =
      step -> {
        step.change("worked");
        if (!step.state().has("fixed")) {
          throw new IllegalStateException("a bug");
        }
        return step.done();
      };

  private final Bench bench = new Bench();

  @Test
  void aFailureUndoesEarlierStepsInReverseAndLeavesNoTraceOfItsOwnRun() {
    var plan =
        begin()
            .step("a", note("a"), note("undo a"))
            .step("b", note("b"), note("undo b"))
            .step("c", step -> step.change("c").send("c").fail("no room"), note("undo c"))
            .commit("commit", note("commit"));
    ProcedureId id = bench.submit(Script.of(plan));
    bench.restart();

    assertThat(bench.notes()).containsExactly("a", "b", "undo b", "undo a");
    assertThat(bench.effects).isEmpty();
    assertThat(bench.state(id)).isEqualTo(ROLLED_BACK);
    assertThat(bench.status(id).reason()).isEqualTo("no room");
  }

  @Test
  void aWaitingStepIsUndoneOnlyIfItHadActed() {
    ProcedureId acted =
        bench.submit(Script.of(begin().step("a", ask("a"), note("undo a")).commit("c", note("c"))));
    ProcedureId idle =
        bench.submit(
            Script.of(begin().step("b", await("b"), note("undo b")).commit("c", note("c"))));
    bench.restart();

    assertThat(bench.cancel(acted)).isTrue();
    assertThat(bench.cancel(idle)).isTrue();
    assertThat(bench.notes()).containsExactly("undo a");
  }

  @Test
  void theTimeInAStepOutlastsARestartButNotTheStep() {
    Action<Lab, String, String> tenSeconds =
        step ->
            step.elapsed().toSeconds() < 10
                ? step.waitFor("nothing", Duration.ofSeconds(1))
                : step.change("waited").done();
    bench.submit(Script.of(begin().step("a", tenSeconds, note("undo a")).commit("c", tenSeconds)));
    bench.rig.runFor(Duration.ofSeconds(8));
    bench.note("a record");
    bench.restart();

    bench.rig.runFor(Duration.ofSeconds(4));
    assertThat(bench.notes()).containsExactly("a record", "waited");
    bench.restart();
    assertThat(bench.notes()).containsExactly("a record", "waited");
  }

  @Test
  void aBugBeforeTheCommitPointRollsBack() {
    ProcedureId id =
        bench.submit(
            Script.of(
                begin().step("a", note("a"), note("undo a")).commit("c", THROWS_UNTIL_FIXED)));

    assertThat(bench.notes()).containsExactly("a", "undo a");
    assertThat(bench.status(id).reason()).contains("step 'c'", "a bug");
  }

  /** Hazard 30: a bug throws in a step that cannot be rolled back. */
  @Test
  void aBugPastTheCommitPointIsStuckWithItsLocksAndIsRetriedUntilItPasses() {
    var lock = Resource.named("table").exclusive();
    ProcedureId id =
        bench.submit(
            Script.of(begin().commit("c", note("c")).then("buggy", THROWS_UNTIL_FIXED), lock));
    bench.submit(Script.holder("next", lock));
    bench.rig.runFor(Duration.ofMinutes(1));
    assertThat(bench.rig.engine().generation()).isEqualTo(1);
    assertThat(bench.rig.bugs()).hasSize(1);
    bench.restart();

    assertThat(bench.state(id)).isEqualTo(STUCK);
    assertThat(bench.status(id).reason()).contains("a bug");
    assertThat(bench.cancel(id)).isFalse();

    bench.note("fixed");
    bench.rig.runFor(Duration.ofSeconds(5));
    assertThat(bench.notes()).containsExactly("c", "fixed", "worked", "next");
  }

  @Test
  void aBugInAnUndoIsStuckRatherThanReportedAsRolledBack() {
    ProcedureId id =
        bench.submit(
            Script.of(
                begin()
                    .step("a", note("a"), THROWS_UNTIL_FIXED)
                    .commit("c", step -> step.fail("no"))));
    assertThat(bench.state(id)).isEqualTo(STUCK);

    bench.note("fixed");
    bench.rig.runFor(Duration.ofSeconds(5));
    assertThat(bench.state(id)).isEqualTo(ROLLED_BACK);
    assertThat(bench.status(id).reason()).isEqualTo("no");
  }

  @Test
  void aChangeThatCannotBeAppliedCostsOneGenerationAndRollsBack() {
    var plan =
        begin()
            .step("a", note("a"), note("undo a"))
            .commit("c", step -> step.change("half").change(Lab.POISON).done());
    ProcedureId id = bench.submit(Script.of(plan));

    assertThat(bench.rig.engine().generation()).isEqualTo(2);
    assertThat(bench.notes()).containsExactly("a", "undo a");
    assertThat(bench.status(id).reason()).contains("poisoned");
  }

  @Test
  void aChangeThatCannotBeAppliedPastTheCommitPointDoesNotEndGenerationsInALoop() {
    ProcedureId id =
        bench.submit(Script.of(begin().commit("c", note("c")).then("bad", note(Lab.POISON))));
    bench.rig.runFor(Duration.ofMinutes(9));

    assertThat(bench.rig.engine().generation()).isEqualTo(2);
    assertThat(bench.state(id)).isEqualTo(STUCK);
    assertThat(bench.notes()).containsExactly("c");
  }

  @Test
  void aCommitThatActsBeforeItIsDoneIsABug() {
    ProcedureId id = bench.submit(Script.of(begin().commit("c", ask("pay"))));

    assertThat(bench.state(id)).isEqualTo(ROLLED_BACK);
    assertThat(bench.effects).isEmpty();
  }

  @Test
  void retriesBackOffAndSendTheirEffectsAgain() {
    var tries = new ArrayList<Long>();
    Action<Lab, String, String> flaky =
        step -> {
          tries.add(step.wallMicros() / 1000);
          return tries.size() < 5 ? step.send("ping").retry("busy") : step.done();
        };
    ProcedureId id =
        bench.submit(Script.of(begin().step("a", flaky, note("undo")).commit("c", note("c"))));
    assertThat(bench.state(id)).isEqualTo(RUNNING);
    assertThat(bench.status(id).reason()).isEqualTo("busy");

    bench.rig.runFor(Duration.ofSeconds(1));
    assertThat(tries).containsExactly(0L, 50L, 150L, 350L, 750L);
    assertThat(bench.effects).hasSize(4);
    assertThat(bench.state(id)).isEqualTo(COMPLETED);
  }

  @Test
  void aDeadlineSurvivesARestartAndBindsOnlyBeforeTheCommitPoint() {
    var committed = Script.of(begin().commit("c", note("c")).then("wait", await("never")));
    ProcedureId early =
        bench.transact(t -> t.submit(Script.holder("a"), "a", Duration.ofSeconds(10)));
    ProcedureId late = bench.transact(t -> t.submit(committed, "b", Duration.ofSeconds(10)));
    bench.rig.runFor(Duration.ofSeconds(9));
    bench.note("nine seconds");
    bench.restart();
    assertThat(bench.state(early)).isEqualTo(RUNNING);

    bench.rig.runFor(Duration.ofSeconds(1));
    assertThat(bench.status(early).reason()).isEqualTo("its deadline passed");
    assertThat(bench.state(early)).isEqualTo(ROLLED_BACK);
    assertThat(bench.state(late)).isEqualTo(RUNNING);
  }

  @Test
  void aForwardOnlyProcedureCannotBeCancelledEvenWhileQueued() {
    var lock = Resource.named("server").exclusive();
    bench.submit(Script.holder("first", lock));
    ProcedureId id =
        bench.submit(Script.of(Plan.<Lab, String, String>forwardOnly().then("a", note("a")), lock));

    assertThat(bench.cancel(id)).isFalse();
    bench.note("release first");
    assertThat(bench.state(id)).isEqualTo(COMPLETED);
  }

  @Test
  void anEffectIsSentOnceWhileItsStepWaitsAndAgainAfterARestart() {
    bench.submit(Script.of(begin().commit("c", note("c")).then("open", ask("open"))));
    bench.rig.engine().post(transaction -> transaction.wake("did open"));
    bench.rig.run();
    assertThat(bench.effects).containsExactly("open");

    bench.restart();
    assertThat(bench.effects).containsExactly("open", "open");
  }

  /** Hazard 28: a wake-up arrives while the procedure is still going to sleep. */
  @Test
  void aStepIsWokenByAChangeInTheVeryRecordThatPutsItToSleep() {
    Action<Lab, String, String> wakesItself =
        step -> step.state().has("bell") ? step.done() : step.change("bell").waitFor("bell");
    ProcedureId id =
        bench.submit(Script.of(begin().commit("c", note("c")).then("sleep", wakesItself)));

    assertThat(bench.state(id)).isEqualTo(COMPLETED);
  }

  @Test
  void aWaitingStepRunsOnlyWhenOneOfItsKeysIsWokenOrItsLimitPasses() {
    var runs = new ArrayList<String>();
    Action<Lab, String, String> any =
        step -> runs.add("any") ? step.waitForAny(List.of("x", "y")) : step.done();
    Action<Lab, String, String> timed =
        step -> runs.add("timed") ? step.waitFor("z", Duration.ofHours(1)) : step.done();
    bench.submit(Script.of(begin().commit("any", any)));
    bench.submit(Script.of(begin().commit("timed", timed)));
    bench.note("unrelated");
    bench.note("y");
    bench.rig.runFor(Duration.ofMinutes(90));

    assertThat(runs).containsExactly("any", "timed", "any", "timed");
  }

  @Test
  void whatAStepRemembersSurvivesARestart() {
    var later =
        Script.of(
            begin()
                .commit("choose", note("unused"))
                .then("wait", await("go"))
                .then("use", note("chosen")));
    bench.submit(
        Script.of(
            begin()
                .commit("choose", step -> step.remember(later).done())
                .then("wait", await("go"))
                .then("use", note("not chosen"))));
    bench.restart();
    bench.note("go");

    assertThat(bench.notes()).containsExactly("go", "chosen");
  }
}
