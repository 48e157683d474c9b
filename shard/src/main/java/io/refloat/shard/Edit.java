package io.refloat.shard;

/** A change on its way to the log. Readers do not see it until it is applied. */
public interface Edit {
  /** 1, 2, 3... within the shard's epoch. */
  long counter();

  /**
   * What to append. The bytes carry their own length, checksum, epoch and counter, so a log entry
   * or a log piece is just edits back to back, which {@code EditScanner} walks.
   */
  byte[] bytes();

  /**
   * Makes the edit visible and completes its outcome, on the calling thread. Call it once the edit
   * is durable, in order of counter. It takes no lock and does no I/O. After {@link Shard#abandon}
   * it does nothing.
   */
  void apply();
}
