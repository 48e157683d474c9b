package io.refloat.coordinator.core;

import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Transaction;

/** How a call to a server or to storage ended. */
public sealed interface CallResult<R> {
  record Replied<R>(R reply) implements CallResult<R> {}

  /** The call may have had its effect, or may yet. */
  record Failed<R>(Throwable cause) implements CallResult<R> {}

  /** Takes an answer, on the core's thread. */
  interface Handler<R> {
    void handle(Transaction<ClusterState, ClusterChange, Effect> transaction, CallResult<R> answer);
  }
}
