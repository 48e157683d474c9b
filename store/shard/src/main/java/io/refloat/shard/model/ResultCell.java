package io.refloat.shard.model;

/**
 * One version of a column.
 *
 * @param picked whether a server picked its timestamp, if the {@link Selection} asked
 * @param fromBehind whether it has the mark of a {@link WriterLag}
 */
public record ResultCell(
    Column column, long timestampMicros, byte[] value, boolean picked, boolean fromBehind) {
  public ResultCell(Column column, long timestampMicros, byte[] value, boolean picked) {
    this(column, timestampMicros, value, picked, false);
  }

  public ResultCell(Column column, long timestampMicros, byte[] value) {
    this(column, timestampMicros, value, false);
  }
}
