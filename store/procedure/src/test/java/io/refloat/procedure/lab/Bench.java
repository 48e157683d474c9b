package io.refloat.procedure.lab;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.testing.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A lab on a rig, where each call runs until nothing is left to do and nobody answers effects. */
public final class Bench {
  public final List<String> effects = new ArrayList<>();
  public final Rig<Lab, String, String> rig = new Rig<>(new LabDomain(), _ -> effects::addAll);

  public <R> R transact(Function<Transaction<Lab, String, String>, R> work) {
    CompletableFuture<R> result = rig.engine().transact(work);
    rig.run();
    return result.resultNow();
  }

  public ProcedureId submit(Script script) {
    return transact(transaction -> transaction.submit(script));
  }

  public boolean cancel(ProcedureId id) {
    return transact(transaction -> transaction.cancel(id, "cancelled"));
  }

  public void note(String note) {
    rig.engine().post(transaction -> transaction.change(note));
    rig.run();
  }

  public void restart() {
    rig.crash();
    rig.run();
  }

  public List<String> notes() {
    return rig.view().state().notes();
  }

  public ProcedureStatus status(ProcedureId id) {
    return rig.view().procedure(id).orElseThrow();
  }

  public ProcedureStatus.State state(ProcedureId id) {
    return status(id).state();
  }
}
