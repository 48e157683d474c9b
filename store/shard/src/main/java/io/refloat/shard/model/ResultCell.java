package io.refloat.shard.model;

/**
 * One version of a column.
 *
 * @param timestampMicros in milliseconds, if the {@link Selection} asked
 * @param picked whether a server picked its timestamp, if the {@link Selection} asked
 */
public record ResultCell(Column column, long timestampMicros, byte[] value, boolean picked) {
  public ResultCell(Column column, long timestampMicros, byte[] value) {
    this(column, timestampMicros, value, false);
  }

  public ResultCell convert(TimestampUnit from, TimestampUnit to) {
    return new ResultCell(column, from.convert(timestampMicros, to), value, picked);
  }
}
