package io.refloat.drill.load;

/** What the rows hold that are written once: those of a fill, and half of the live writes. */
public enum RowStyle {
  /** One cell, whose size the plan gives. */
  PLAIN,
  /** {@link #POINTS} cells of eight bytes, as in a sample of many time series. */
  METRICS;

  static final int POINTS = 20;

  public int cellsPerRow() {
    return this == METRICS ? POINTS : 1;
  }
}
