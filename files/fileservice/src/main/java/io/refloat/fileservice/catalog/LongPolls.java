package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import io.refloat.protocol.Callers;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Calls that wait for one event, each for no longer than it has asked to. Thread-safe. */
final class LongPolls {
  /** Far more than there are processes, each of which has one. */
  private static final int MAX_HELD = 50_000;

  private final Environment environment;
  private final Set<Runnable> held = Collections.synchronizedSet(new LinkedHashSet<>());

  LongPolls(Environment environment) {
    this.environment = environment;
  }

  /** Completes at the next {@link #release} or after {@code wait}; at once if too many are held. */
  CompletableFuture<Void> hold(Duration wait) {
    if (held.size() >= MAX_HELD) {
      return CompletableFuture.completedFuture(null);
    }
    var over = new CompletableFuture<Void>();
    Runnable letGo = () -> over.complete(null);
    held.add(letGo);
    Environment.Alarm alarm = environment.after(wait, letGo);
    Callers.whenGone(letGo);
    over.thenRun(
        () -> {
          alarm.cancel();
          held.remove(letGo);
        });
    return over;
  }

  void release() {
    List.copyOf(held).forEach(Runnable::run);
  }
}
