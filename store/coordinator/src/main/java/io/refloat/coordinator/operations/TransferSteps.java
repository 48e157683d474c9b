package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Transfer;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.util.Optional;
import java.util.function.IntFunction;

/** The steps that a backup and a restore have in common. */
record TransferSteps(TransferOrder order, int percent, IntFunction<Refusable> withPercent) {
  static Next begin(Step<ClusterState, ClusterChange, Effect> step) {
    return step.change(new ClusterChange.TransferRecorded(Transfer.of(step.id().value()))).done();
  }

  Next copy(Step<ClusterState, ClusterChange, Effect> step) {
    long id = step.id().value();
    Transfer transfer = step.state().transfer(id).orElseThrow();
    if (transfer.percent() != percent) {
      step.remember(withPercent.apply(transfer.percent()));
    }
    return transfer.stage() == Transfer.Stage.DONE
        ? step.done()
        : step.send(new Effect.RunTransfer(id, order)).waitFor(new Transfer.Key(id));
  }

  /**
   * Undoes {@link #begin}. A backup waits until its name is free, so a successor sees to that too.
   */
  Next abandon(Step<ClusterState, ClusterChange, Effect> step) {
    Optional<Transfer> begun =
        step.state().transfer(step.id().value()).filter(it -> !it.attempt().isEmpty());
    begun.ifPresent(it -> step.send(new Effect.DiscardTransfer(it, order)));
    return begun.isEmpty() || order.restore()
        ? end(step)
        : step.waitFor(new Transfer.Key(step.id().value()));
  }

  Next end(Step<ClusterState, ClusterChange, Effect> step) {
    step.change(new ClusterChange.TransferEnded(step.id().value()));
    return new SnapshotSteps(step, order.snapshot()).discard();
  }

  String progress() {
    return percent % 100 == 0 ? "" : ", " + percent + "% copied";
  }
}
