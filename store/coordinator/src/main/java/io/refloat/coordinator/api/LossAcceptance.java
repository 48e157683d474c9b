package io.refloat.coordinator.api;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.recovery.ReceiptChecker;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Loss;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Carries out one {@link Effect.AcceptLosses}, and tries again while storage is silent. */
record LossAcceptance(LossSurvey losses, Effect.AcceptLosses order) {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (transaction.procedure(order.operation()).filter(it -> !it.ended()).isPresent()) {
      losses.term().inBackground("accept-losses", this::tellStorage, this::told);
    }
  }

  private List<String> tellStorage() {
    order.consent().ifPresent(it -> losses.accept(order.losses(), it));
    List<String> logs =
        order.losses().stream().filter(it -> it.kind() == Loss.Kind.LOG).map(Loss::path).toList();
    losses.acceptCutOffAmong(Set.copyOf(logs));
    return logs;
  }

  private void told(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<List<String>> result) {
    if (!(result instanceof CallResult.Replied(List<String> paths))) {
      transaction.after(PAUSE, this::run);
      return;
    }
    for (String path : paths) {
      losses.claims().remove(path);
      ReceiptChecker.accept(transaction, path);
    }
    transaction.answer(order.operation());
  }
}
