package io.refloat.procedure.testing;

import static io.refloat.procedure.lab.Script.ask;
import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.note;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.procedure.Action;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.lab.Script;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The harness passes a sound procedure, and catches each of the usual mistakes. */
class CrashHarnessTest {
  @Test
  void aSoundProcedurePasses() {
    CrashHarness.Report report = check(note("refund"), ask("ship"));

    assertThat(report.completed()).isGreaterThan(100);
    assertThat(report.rolledBack()).isGreaterThan(10);
  }

  @Test
  void aMissingUndoIsCaught() {
    assertThatThrownBy(() -> check(step -> step.done(), ask("ship")))
        .hasMessageContaining("disturbed after record 2");
  }

  @Test
  void anEffectThatIsNotAwaitedIsCaught() {
    assertThatThrownBy(() -> check(note("refund"), step -> step.send("ship").done()))
        .hasMessageContaining("crashes [after record");
  }

  @Test
  void aChangeThatIsRepeatedAfterARestartIsCaught() {
    Action<Lab, String, String> unguarded =
        step ->
            step.state().has("did ship")
                ? step.done()
                : step.change("packed").send("ship").waitFor("did ship");

    assertThatThrownBy(() -> check(note("refund"), unguarded))
        .hasMessageContaining("crashes [after record");
  }

  @Test
  void aWaitForAKeyThatNobodyWakesIsCaught() {
    Action<Lab, String, String> wrongKey =
        step -> step.send("ship").until(step.state().has("did ship"), "shipped");

    assertThatThrownBy(() -> check(note("refund"), wrongKey)).hasMessageContaining("never settled");
  }

  private static CrashHarness.Report check(
      Action<Lab, String, String> refund, Action<Lab, String, String> ship) {
    var order =
        Script.of(
            begin()
                .step("pay", note("pay"), refund)
                .commit("sell", note("sell"))
                .then("ship", ship));
    return CrashHarness.check(new LabDomain(), () -> new Shop(order, new ArrayList<>()));
  }

  private record Shop(Script order, List<String> shipped) implements Scenario<Lab, String, String> {
    @Override
    public Leader<Lab, String, String> lead(Engine<Lab, String, String> engine) {
      return effects -> {
        shipped.addAll(effects);
        effects.forEach(effect -> engine.post(transaction -> transaction.change("did " + effect)));
      };
    }

    @Override
    public Procedure<Lab, String, String> procedure(Lab lab) {
      return order;
    }

    @Override
    public void checkCompleted(Lab lab) {
      assertThat(lab.notes()).startsWith("pay", "sell");
      assertThat(lab.count("packed")).isLessThan(2);
      assertThat(shipped).isNotEmpty();
    }

    @Override
    public void checkRolledBack(Lab lab) {
      assertThat(lab.count("refund")).isEqualTo(lab.count("pay"));
      assertThat(shipped).isEmpty();
    }
  }
}
