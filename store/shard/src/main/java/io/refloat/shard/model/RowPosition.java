package io.refloat.shard.model;

/**
 * Where a row was cut: after a column, which is named by its family's id because the family may be
 * dropped, and its name used again, before the next piece is read.
 *
 * @param epoch with {@code counter}, the last edit that the row's first piece could see. The rest
 *     is read as of that edit, or not at all. With 0, the rest is read as it is now.
 * @param micros the time by which the first piece left out expired cells
 * @param schema the {@linkplain Schema#fingerprint fingerprint} of the first piece's schema
 * @param timestamp of the last version returned, if the column has more; or {@link #WHOLE_COLUMN}
 * @param countedCells how many of the cells so far count towards a limit on cells
 */
public record RowPosition(
    int family,
    byte[] qualifier,
    long epoch,
    long counter,
    long micros,
    long schema,
    long timestamp,
    int countedCells) {
  public static final long WHOLE_COLUMN = -1;

  /** After all of a column. */
  public RowPosition(
      int family, byte[] qualifier, long epoch, long counter, long micros, long schema) {
    this(family, qualifier, epoch, counter, micros, schema, WHOLE_COLUMN, 0);
  }

  public boolean isWithinColumn() {
    return timestamp != WHOLE_COLUMN;
  }
}
