package io.refloat.drill.load;

/** Threads that each write a batch of rows, wait for it, and write the next. */
public record Writers(int threads, int batchRows, Order order) {
  public static final Writers BATCHED = new Writers(32, 1_000);

  /** Which rows are written together. */
  public enum Order {
    /** Every batch has rows from all over the table. */
    SCATTERED,
    /** As a bulk load would write them, so all threads are at one or two shards. */
    BY_KEY,
    /** By key too, but in as many stretches of the table at once as there are threads. */
    BY_KEY_IN_STRETCHES
  }

  public Writers(int threads, int batchRows) {
    this(threads, batchRows, Order.SCATTERED);
  }

  /** Which of so many batches is sent in this turn. Each has one turn. */
  int batchAt(int turn, int batches) {
    if (order != Order.BY_KEY_IN_STRETCHES) {
      return turn;
    }
    int stretch = turn % threads;
    return stretch * (batches / threads) + Math.min(stretch, batches % threads) + turn / threads;
  }
}
