package io.refloat.shard.model;

/**
 * How a change's timestamps are counted and picked.
 *
 * @param unit of every timestamp that the change gives or gets back
 * @param notBeforeSelected its puts with no timestamp take that of the first cell that its
 *     condition selects, if that is later
 */
public record Stamping(TimestampUnit unit, OnNewest onNewest, boolean notBeforeSelected) {
  public static final Stamping USUAL = new Stamping(TimestampUnit.MICROS, OnNewest.USUAL, false);

  /** What becomes of a newest version that is not below the timestamp picked for an increment. */
  public enum OnNewest {
    /** One in the future is kept if the table has microseconds. Any other is replaced. */
    USUAL,
    REPLACE,
    KEEP
  }
}
