package io.refloat.client.bulk;

import io.refloat.environment.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Work on a thread of its own, whose failure is thrown as it is to whoever joins it. */
final class Threads {
  private Threads() {}

  static CompletableFuture<?> start(Environment environment, String name, Runnable work) {
    return CompletableFuture.runAsync(work, task -> environment.startDedicated(name, task));
  }

  static void join(CompletableFuture<?> work) {
    try {
      work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
