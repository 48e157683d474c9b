package io.refloat.environment;

import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Ends a chain of futures. What a plain callback throws would stay in a future that nobody has. */
public final class Callbacks {
  private Callbacks() {}

  /** The callback deals with the stage's failure, and its own is logged. */
  public static <T extends @Nullable Object> void whenDone(
      CompletionStage<T> stage, BiConsumer<T, @Nullable Throwable> callback) {
    stage.whenComplete(
        (value, failure) -> {
          try {
            callback.accept(value, failure);
          } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            LoggerFactory.getLogger(Callbacks.class).error("A callback failed", e);
          }
        });
  }
}
