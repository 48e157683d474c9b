package io.refloat.shard;

import io.refloat.shard.model.Outcome;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;

/** The edits between the memory table and the log's answer, and so what readers may see. */
final class InFlightEdits {
  private final Queue<Edit> edits = new ConcurrentLinkedQueue<>();
  private volatile long durableThrough;
  private volatile boolean abandoned;

  /** Waits for an edit's outcome, and so for every earlier edit. */
  static void awaitDurable(CompletableFuture<Outcome> edit) throws InterruptedException {
    try {
      if (!(edit.get() instanceof Outcome.Decided)) {
        throw new CancellationException("the shard was abandoned");
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("an outcome never fails", e);
    }
  }

  void add(Edit edit) {
    edits.add(edit);
    if (abandoned) {
      abandon();
    }
  }

  /** Makes a durable edit visible, unless the shard has been abandoned. */
  boolean land(Edit edit) {
    if (abandoned) {
      return false;
    }
    if (edit.counter() != durableThrough + 1) {
      throw new IllegalStateException(
          "edit " + edit.counter() + " was applied right after edit " + durableThrough);
    }
    durableThrough = edit.counter();
    edits.remove(edit);
    return true;
  }

  void abandon() {
    abandoned = true;
    for (Edit edit = edits.poll(); edit != null; edit = edits.poll()) {
      edit.outcome().complete(new Outcome.Uncertain());
    }
  }

  boolean isAbandoned() {
    return abandoned;
  }

  long durableThrough() {
    return durableThrough;
  }
}
