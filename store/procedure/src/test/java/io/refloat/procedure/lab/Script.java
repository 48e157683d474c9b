package io.refloat.procedure.lab;

import io.refloat.procedure.Action;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import java.util.List;
import java.util.function.Function;

/** A procedure put together in a test. */
public record Script(
    Plan<Lab, String, String> plan, Function<Lab, List<Lock>> lockChoice, boolean urgent)
    implements Procedure<Lab, String, String> {

  public static Script of(Plan<Lab, String, String> plan, Lock... locks) {
    return new Script(plan, _ -> List.of(locks), false);
  }

  /** Notes its name, and then keeps its locks until the note "release " and its name. */
  public static Script holder(String name, Lock... locks) {
    return of(
        begin()
            .step("enter", note(name), note("undo " + name))
            .commit("hold", await("release " + name)),
        locks);
  }

  public static Plan.Uncommitted<Lab, String, String> begin() {
    return Plan.begin();
  }

  public static Action<Lab, String, String> note(String note) {
    return step -> step.change(note).done();
  }

  public static Action<Lab, String, String> await(String note) {
    return step -> step.until(step.state().has(note), note);
  }

  /** Sends an effect, and waits for the note "did " and that effect. */
  public static Action<Lab, String, String> ask(String effect) {
    return step ->
        step.state().has("did " + effect)
            ? step.done()
            : step.send(effect).waitFor("did " + effect);
  }

  public static Action<Lab, String, String> spawn(Script... children) {
    return step -> step.spawn(List.of(children));
  }

  public Script asUrgent() {
    return new Script(plan, lockChoice, true);
  }

  @Override
  public List<Lock> locks(Lab lab) {
    return lockChoice.apply(lab);
  }

  @Override
  public String description() {
    return "a script of " + plan.size() + " steps";
  }
}
