package io.refloat.procedure.core;

import static io.refloat.procedure.ProcedureStatus.State.QUEUED;
import static io.refloat.procedure.ProcedureStatus.State.ROLLED_BACK;
import static io.refloat.procedure.lab.Script.holder;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus.Blocker;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import io.refloat.procedure.lab.Bench;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.Script;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LockingTest {
  private static final Resource TABLE = Resource.named("table");
  private static final Resource LEFT = TABLE.child("left");
  private static final Resource RIGHT = TABLE.child("right");
  private static final Resource SERVER = Resource.named("server");

  private final Bench bench = new Bench();

  @Test
  void partsAreLockedSideBySideAndTheWholeWaitsForAllOfThem() {
    bench.submit(holder("left", LEFT.exclusive()));
    bench.submit(holder("right", RIGHT.exclusive()));
    bench.submit(holder("whole", TABLE.exclusive()));
    bench.note("release left");
    bench.note("release right");

    assertThat(bench.notes())
        .containsExactly("left", "right", "release left", "release right", "whole");
  }

  @Test
  void anExclusiveWaiterIsNotOvertakenAndEachWaiterKnowsWhoIsInItsWay() {
    ProcedureId reader = bench.submit(holder("reader", TABLE.shared()));
    ProcedureId writer = bench.submit(holder("writer", TABLE.exclusive()));
    ProcedureId late = bench.submit(holder("late", LEFT.exclusive()));

    assertThat(bench.status(writer).blockers()).containsExactly(new Blocker(TABLE, reader, true));
    assertThat(bench.status(late).blockers()).containsExactly(new Blocker(TABLE, writer, false));

    bench.cancel(writer);
    assertThat(bench.notes()).containsExactly("reader", "late");
  }

  @Test
  void locksThatAreLetGoEarlyStaySoAfterARestart() {
    var plan =
        Script.begin()
            .step("let go", step -> step.keepOnly(List.of(SERVER.exclusive())).done(), Step::done)
            .commit("hold", Script.await("never"));
    bench.submit(Script.of(plan, TABLE.exclusive(), SERVER.exclusive()));
    bench.submit(holder("table", TABLE.exclusive()));
    bench.submit(holder("server", SERVER.exclusive()));
    bench.restart();

    assertThat(bench.notes()).containsExactly("table");
    assertThat(bench.rig.view().running()).isEqualTo(2);
  }

  @Test
  void urgentWorkOvertakesAWaiterThatIsStuckOnSomethingElse() {
    bench.submit(holder("stuck", TABLE.exclusive()));
    bench.submit(holder("move", LEFT.exclusive(), SERVER.shared()));
    bench.submit(holder("ordinary", SERVER.exclusive()));
    bench.submit(holder("recovery", SERVER.exclusive()).asUrgent());

    assertThat(bench.notes()).containsExactly("stuck", "recovery");
  }

  @Test
  void urgentStepsRunBeforeOrdinaryOnes() {
    bench.transact(
        t -> List.of(t.submit(holder("ordinary")), t.submit(holder("urgent").asUrgent())));

    assertThat(bench.notes()).containsExactly("urgent", "ordinary");
  }

  @Test
  void aRestartGivesLocksBackToTheirHolderEvenIfAnOlderProcedureWaits() {
    bench.submit(holder("first", SERVER.exclusive()));
    ProcedureId older = bench.submit(holder("older", SERVER.exclusive()));
    bench.submit(holder("urgent", SERVER.exclusive()).asUrgent());
    bench.note("release first");
    ProcedureId moreUrgent = bench.submit(holder("more", SERVER.exclusive()).asUrgent());
    bench.restart();

    assertThat(bench.state(older)).isEqualTo(QUEUED);
    assertThat(bench.state(moreUrgent)).isEqualTo(QUEUED);
    assertThat(bench.rig.view().running()).isEqualTo(1);
    assertThat(bench.rig.view().queued()).isEqualTo(2);
  }

  @Test
  void locksThatHaveChangedWhileQueuedAreTakenAfreshWithoutLosingTheTurn() {
    bench.submit(holder("left", LEFT.exclusive()));
    ProcedureId right = bench.submit(holder("right", RIGHT.exclusive()));
    ProcedureId follower =
        bench.submit(
            choosing("follower", lab -> List.of((lab.has("moved") ? RIGHT : LEFT).exclusive())));
    bench.submit(holder("whole", TABLE.exclusive()));
    bench.note("moved");
    bench.note("release left");
    assertThat(bench.status(follower).blockers()).containsExactly(new Blocker(RIGHT, right, true));

    bench.note("release right");
    assertThat(bench.notes()).endsWith("release right", "follower");
  }

  @Test
  void aBugInChoosingLocksRollsBack() {
    ProcedureId id = bench.submit(choosing("buggy", _ -> List.of(List.<Lock>of().getFirst())));

    assertThat(bench.state(id)).isEqualTo(ROLLED_BACK);
    assertThat(bench.status(id).reason()).contains("choosing its locks");
  }

  @Test
  void tenThousandBlockedProceduresAreNotLookedAtUntilTheirTurnAndThenAllEnd() {
    var looks = new AtomicInteger();
    ProcedureId stuck = bench.submit(holder("stuck", TABLE.exclusive()));
    Script blocked =
        choosing(
            "blocked",
            _ -> {
              looks.incrementAndGet();
              return List.of(LEFT.exclusive(), SERVER.shared());
            });
    for (int i = 0; i < 10_000; i++) {
      bench.submit(blocked);
    }
    bench.note("release other");
    bench.submit(holder("other", SERVER.shared()));
    assertThat(bench.notes()).contains("other");
    assertThat(looks).hasValue(10_000);

    bench.note("release blocked");
    bench.cancel(stuck);
    assertThat(bench.rig.view().state().count("blocked")).isEqualTo(10_000);
    assertThat(looks).hasValue(20_000);
  }

  private static Script choosing(String name, Function<Lab, List<Lock>> choice) {
    return new Script(holder(name).plan(), choice, false);
  }
}
