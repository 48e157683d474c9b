package io.refloat.server.recovery;

import io.refloat.storage.StoragePath;
import java.util.SortedMap;

/**
 * Entries of a fenced log, from {@code firstEntry} up to but not including {@code endEntry}, to be
 * grouped by epoch into {@code output}.
 *
 * @param flushedThrough for each epoch that is wanted, the last counter that is not
 */
public record SplitTask(
    StoragePath log,
    long firstEntry,
    long endEntry,
    SortedMap<Long, Long> flushedThrough,
    StoragePath output) {
  public SplitTask {
    if (firstEntry < 0 || endEntry < firstEntry) {
      throw new IllegalArgumentException(
          "not a range of log entries: " + firstEntry + " to " + endEntry);
    }
  }

  /** Where one epoch's edits lie in the output. */
  public record Extent(long epoch, long offset, long bytes, long edits) {}
}
