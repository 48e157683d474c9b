package io.refloat.procedure.log;

import io.refloat.procedure.state.EngineState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;

/** Consecutive entries of the log, which one thread decodes while another may be applying them. */
final class DecodedEntries {
  /** See {@link EngineState#beginReplay}. */
  record Decoded(ProcedureLogEntry entry, IntSupplier applyChanges) {}

  private final List<byte[]> entries;
  private final long firstIndex;
  private final EngineState<?, ?, ?> state;
  private final List<CompletableFuture<Decoded>> decoded;

  DecodedEntries(List<byte[]> entries, long firstIndex, EngineState<?, ?, ?> state) {
    this.entries = entries;
    this.firstIndex = firstIndex;
    this.state = state;
    decoded = entries.stream().map(_ -> new CompletableFuture<Decoded>()).toList();
  }

  /** Stops at the first entry that is damaged. */
  void decode() {
    for (int i = 0; i < entries.size(); i++) {
      try {
        ProcedureLogEntry entry = ProcedureLogEntry.decode(entries.get(i));
        if (entry.index() != firstIndex + i) {
          throw new IllegalStateException(
              "it has index " + entry.index() + " where " + (firstIndex + i) + " was due");
        }
        decoded.get(i).complete(new Decoded(entry, state.beginReplay(entry.batch())));
      } catch (RuntimeException e) {
        decoded.get(i).completeExceptionally(e);
        return;
      }
    }
  }

  /** Throws what decoding that entry did. */
  Decoded await(int index) {
    try {
      return decoded.get(index).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
