package io.refloat.comparison.requests;

import java.io.IOException;

/**
 * One store's side of {@link RequestWorkload}, which numbers the rows. Many threads call it at
 * once.
 */
public interface RequestTarget {
  /** Writes consecutive rows in one call. */
  void put(int first, int count) throws IOException;

  byte[] get(int row) throws IOException;

  /** Reads up to {@code limit} rows from this one on, checks each, and returns their number. */
  int scan(int row, int limit) throws IOException;
}
