package io.refloat.fileservice;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Collects the uncaught exceptions with which nodes would end their processes. Awaitility would
 * otherwise throw them at whichever test happens to be waiting.
 */
public final class Halts extends ThreadGroup {
  private final List<String> reasons = new CopyOnWriteArrayList<>();

  public Halts() {
    super("nodes that may halt");
  }

  /** The threads of the nodes that {@code starter} starts are watched. */
  public <T> T watch(Supplier<T> starter) {
    return CompletableFuture.supplyAsync(starter, Thread.ofPlatform().group(this)::start).join();
  }

  public List<String> reasons() {
    return List.copyOf(reasons);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    reasons.add(String.valueOf(failure.getMessage()));
  }
}
