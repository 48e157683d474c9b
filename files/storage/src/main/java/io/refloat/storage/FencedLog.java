package io.refloat.storage;

import java.util.List;
import java.util.Objects;

/**
 * What a log holds for good: the entries from {@code first} up to but not including {@code end}.
 *
 * @param spans the same entries in order, cut where they can best be read in parallel
 */
public record FencedLog(long first, long end, List<Span> spans) {
  public static final FencedLog NOTHING = new FencedLog(0, 0, List.of());

  public FencedLog {
    spans = List.copyOf(spans);
  }

  /**
   * The first entry from {@code entry} on that is in no span, and is not trimmed. Only a
   * {@linkplain SharedStorage#salvageLog salvaged} log has one before its end.
   */
  public long firstMissingFrom(long entry) {
    long next = Math.max(entry, first);
    for (Span span : spans) {
      if (span.first <= next) {
        next = Math.max(next, span.end);
      }
    }
    return next;
  }

  /**
   * At least one entry, from {@code first} up to {@code end}, taking about {@code bytes}.
   *
   * @param locator where they lay at the time. Copies move, so it is left out of equality
   */
  public record Span(long first, long end, long bytes, Locator locator) {
    public Span(long first, long end, long bytes) {
      this(first, end, bytes, Locator.NONE);
    }

    /** Those of its entries from {@code from} up to {@code to}, which must be at least one. */
    public Span part(long from, long to) {
      if (from < first || from >= to || to > end) {
        throw new IllegalArgumentException(
            "entries %d to %d are no part of %d to %d".formatted(from, to, first, end));
      }
      double share = (double) (to - from) / (end - first);
      return new Span(from, to, (long) Math.ceil(share * bytes), locator);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Span that
          && first == that.first
          && end == that.end
          && bytes == that.bytes;
    }

    @Override
    public int hashCode() {
      return Objects.hash(first, end, bytes);
    }
  }
}
