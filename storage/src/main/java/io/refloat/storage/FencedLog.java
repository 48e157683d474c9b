package io.refloat.storage;

import java.util.List;

/**
 * What a log holds for good: the entries from {@code first} up to but not including {@code end}.
 *
 * @param spans the same entries in order, cut where they can best be read in parallel
 */
public record FencedLog(long first, long end, List<Span> spans) {
  public FencedLog {
    spans = List.copyOf(spans);
  }

  /** At least one entry, from {@code first} up to {@code end}, taking about {@code bytes}. */
  public record Span(long first, long end, long bytes) {}
}
