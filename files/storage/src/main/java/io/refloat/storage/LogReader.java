package io.refloat.storage;

import java.time.Duration;
import java.util.List;

/**
 * Reads a log in order, on one thread. While the log is live it yields only entries that no fence
 * can cut off, and yields each soon after it was acknowledged, even if no more follow.
 */
public interface LogReader extends AutoCloseable {
  /**
   * The next entries, waiting up to {@code wait} for a live log to grow. Trouble is an exception,
   * after which the call may be repeated; it is never {@link Idle} or {@link End}.
   */
  Next next(Duration wait);

  @Override
  void close();

  /** What a reader found. */
  sealed interface Next {}

  /** One or more consecutive entries, the first of which has the number {@code first}. */
  record Entries(long first, List<byte[]> entries) implements Next {}

  /** Nothing new yet. */
  record Idle() implements Next {}

  /** The log is fenced, and all of it, or of the span asked for, has been read. */
  record End() implements Next {}
}
