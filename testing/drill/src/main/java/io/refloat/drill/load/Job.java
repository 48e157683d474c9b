package io.refloat.drill.load;

import java.util.Locale;

/** The ways in which a {@link Culprit} misbehaves. Each goes as fast as it is answered. */
public enum Job {
  /** Batches of new rows of a kilobyte, all over the table. */
  FLOOD,
  /** Scans of the whole table, with a filter that no cell passes. */
  SCANS,
  /** Increments and gets of one row. */
  HOT_ROW,
  /** Batches of new rows in order of key, at the end of the table. */
  BACKFILL;

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
