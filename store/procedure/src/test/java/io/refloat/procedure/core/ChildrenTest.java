package io.refloat.procedure.core;

import static io.refloat.procedure.ProcedureStatus.State.COMPLETED;
import static io.refloat.procedure.ProcedureStatus.State.ROLLED_BACK;
import static io.refloat.procedure.ProcedureStatus.State.ROLLING_BACK;
import static io.refloat.procedure.ProcedureStatus.State.STUCK;
import static io.refloat.procedure.lab.Script.await;
import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.holder;
import static io.refloat.procedure.lab.Script.note;
import static io.refloat.procedure.lab.Script.spawn;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import io.refloat.procedure.lab.Bench;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.lab.Script;
import io.refloat.procedure.testing.CrashHarness;
import io.refloat.procedure.testing.Scenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ChildrenTest {
  private static final Resource TABLE = Resource.named("table");
  private static final Resource SHARD = TABLE.child("shard");

  private final Bench bench = new Bench();

  @Test
  void childrenUseTheirParentsLocksAheadOfOutsidersAndTakeTurnsWithEachOther() {
    var children = spawn(holder("a", SHARD.exclusive()), holder("b", SHARD.exclusive()));
    bench.submit(
        Script.of(begin().commit("wait", await("go")).then("spawn", children), TABLE.exclusive()));
    bench.submit(holder("outsider", SHARD.exclusive()));
    bench.note("go");
    bench.restart();
    bench.note("release a");
    bench.note("release b");

    assertThat(bench.notes()).containsExactly("go", "a", "release a", "b", "release b", "outsider");
  }

  @Test
  void aChildThatWantsMoreThanItsParentHoldsIsRefused() {
    var plan =
        begin()
            .step("spawn", spawn(holder("child", SHARD.exclusive())), note("undo"))
            .commit("c", note("c"));
    ProcedureId id = bench.submit(Script.of(plan, TABLE.shared()));

    assertThat(bench.state(id)).isEqualTo(ROLLED_BACK);
    assertThat(bench.status(id).reason()).contains("do not cover table/shard");
  }

  @Test
  void aFailedChildCancelsItsSiblingsAndTheParentUndoesOnceAllHaveEnded() {
    var failing =
        Script.of(
            begin()
                .step("wait", await("fail"), Script.note("undo failing"))
                .commit("c", step -> step.fail("no room")));
    var committed = Script.of(begin().commit("c", note("committed")).then("wait", await("finish")));
    var plan =
        begin()
            .step("spawn", spawn(failing, holder("sibling"), committed), note("undo parent"))
            .commit("c", note("c"));
    ProcedureId id = bench.submit(Script.of(plan));
    bench.note("fail");
    assertThat(bench.state(id)).isEqualTo(ROLLING_BACK);
    assertThat(bench.status(id).children()).hasSize(1);

    bench.note("finish");
    assertThat(bench.notes()).endsWith("undo failing", "undo sibling", "finish", "undo parent");
    assertThat(bench.status(id).reason()).isEqualTo("child 2 rolled back: no room");
  }

  @Test
  void pastTheCommitPointAFailedChildIsSpawnedAgain() {
    var child =
        Script.of(
            begin()
                .commit(
                    "c", step -> step.state().has("fixed") ? step.done() : step.fail("broken")));
    ProcedureId id =
        bench.submit(Script.of(begin().commit("c", note("c")).then("spawn", spawn(child))));
    assertThat(bench.state(id)).isEqualTo(STUCK);

    bench.note("fixed");
    bench.rig.runFor(Duration.ofSeconds(1));
    assertThat(bench.state(id)).isEqualTo(COMPLETED);
  }

  /** Hazard 27: a restart falls between a child's success and its unlock. */
  @Test
  void noCrashLeavesAChildsLockHeldOrItsParentWaiting() {
    CrashHarness.Report report = CrashHarness.check(new LabDomain(), TwoChildrenOnOneLock::new);

    assertThat(report.completed()).isPositive();
    assertThat(report.rolledBack()).isPositive();
  }

  private static final class TwoChildrenOnOneLock implements Scenario<Lab, String, String> {
    @Override
    public Leader<Lab, String, String> lead(Engine<Lab, String, String> engine) {
      return _ -> {};
    }

    @Override
    public Procedure<Lab, String, String> procedure(Lab lab) {
      var child =
          Script.of(
              begin().step("in", note("in"), note("out")).commit("out", note("out")),
              SHARD.exclusive());
      return Script.of(
          begin().step("spawn", spawn(child, child), note("undo")).commit("c", note("c")),
          TABLE.exclusive());
    }

    @Override
    public void checkCompleted(Lab lab) {
      assertThat(lab.notes()).containsExactly("in", "out", "in", "out", "c");
    }

    @Override
    public void checkRolledBack(Lab lab) {
      assertThat(String.join(" ", lab.notes())).matches("((in out ){0,2}undo)?");
    }
  }
}
