package io.refloat.shard;

/** A seal that has begun. One that is never finished is taken over by the next seal or flush. */
public interface PendingSeal {
  /**
   * Waits until the edits are durable, and makes a run of them. Touches no storage.
   *
   * @throws CancellationException if the shard is abandoned
   */
  SealedRuns finish() throws InterruptedException;
}
