package io.refloat.drill.load;

/**
 * Threads that each write a batch of rows, wait for it, and write the next.
 *
 * @param inKeyOrder as a bulk load would; otherwise every batch has rows from all over the table
 */
public record Writers(int threads, int batchRows, boolean inKeyOrder) {
  public static final Writers BATCHED = new Writers(32, 1_000);

  public Writers(int threads, int batchRows) {
    this(threads, batchRows, false);
  }
}
