package io.refloat.storage;

import java.util.Optional;

/**
 * Spans of one entry that carry that entry in place of a locator. No log holds it: it is as durable
 * as whatever keeps the span.
 */
public final class InlineSpans {
  private static final StoragePath NO_LOG = new StoragePath("inline");

  private InlineSpans() {}

  public static FencedLog.Span of(byte[] entry) {
    return new FencedLog.Span(0, 1, entry.length, Locator.issue(NO_LOG, entry));
  }

  /** Empty for a span of a real log. */
  public static Optional<byte[]> entryOf(FencedLog.Span span) {
    return span.locator().contentFor(NO_LOG);
  }
}
