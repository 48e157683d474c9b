package io.refloat.shard;

import io.refloat.shard.edit.EditHeader;
import io.refloat.shard.edit.HistoryEntry;
import io.refloat.shard.model.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A change on its way to the log. Readers do not see it until it is applied. */
public final class Edit {
  private final InFlightEdits inFlight;
  private final long counter;
  private final byte[] bytes;
  private final Outcome.Decided decided;
  private final boolean isOfTheShard;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

  Edit(InFlightEdits inFlight, long counter, byte[] bytes, HistoryEntry entry) {
    this.inFlight = inFlight;
    this.counter = counter;
    this.bytes = bytes;
    this.decided = entry instanceof EditHeader it ? it.outcome() : new Outcome.Applied(List.of());
    this.isOfTheShard = !(entry instanceof EditHeader it) || it.isReservation();
  }

  /** 1, 2, 3... within the shard's epoch. */
  public long counter() {
    return counter;
  }

  /** Whether it only keeps expired cells hidden or uses up a timestamp, and no client made it. */
  public boolean isOfTheShard() {
    return isOfTheShard;
  }

  /**
   * What to append. The bytes carry their own length, checksum, epoch and counter, so a log entry
   * is just edits back to back, which {@code EditScanner} walks.
   */
  public byte[] bytes() {
    return bytes;
  }

  /**
   * Makes the edit visible and completes its outcome, on the calling thread. Call it once the edit
   * is durable, in order of counter. It takes no lock and does no I/O. After {@link Shard#abandon}
   * it does nothing.
   */
  public void apply() {
    if (inFlight.land(this)) {
      outcome.complete(decided);
    }
  }

  CompletableFuture<Outcome> outcome() {
    return outcome;
  }
}
