package io.refloat.drill.load;

/** Threads that each write a batch of rows, wait for it, and write the next. */
public record Writers(int threads, int batchRows) {
  public static final Writers BATCHED = new Writers(32, 1_000);
}
