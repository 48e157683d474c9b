package io.refloat.procedure.log;

import io.refloat.procedure.log.HeldBackEntries.Placed;
import io.refloat.procedure.state.EngineState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;

/** Consecutive entries of the log, which one thread decodes while another may be applying them. */
final class DecodedEntries {
  private final List<Placed> entries;
  private final EngineState<?, ?, ?> state;
  private final List<CompletableFuture<IntSupplier>> decoded;

  DecodedEntries(List<Placed> entries, EngineState<?, ?, ?> state) {
    this.entries = entries;
    this.state = state;
    decoded = entries.stream().map(_ -> new CompletableFuture<IntSupplier>()).toList();
  }

  /** Stops at the first entry that is damaged. */
  void decode() {
    for (int i = 0; i < entries.size(); i++) {
      try {
        decoded.get(i).complete(state.beginReplay(entries.get(i).entry().batch().duplicate()));
      } catch (RuntimeException | Error e) {
        decoded.get(i).completeExceptionally(e);
        return;
      }
    }
  }

  /** See {@link EngineState#beginReplay}. Throws what decoding that entry did. */
  IntSupplier await(int index) {
    try {
      return decoded.get(index).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error fatal) {
        throw fatal;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
