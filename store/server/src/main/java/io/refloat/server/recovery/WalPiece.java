package io.refloat.server.recovery;

import io.refloat.storage.FencedLog.Span;

/**
 * A stretch of a dead log, or as much of a long one as a splitter holds at once.
 *
 * @param turn decides which splitter is asked
 */
record WalPiece(int turn, Span span) implements Comparable<WalPiece> {
  WalPiece before(long entry) {
    return new WalPiece(turn, between(span.first(), entry));
  }

  WalPiece from(long entry) {
    return new WalPiece(turn + 1, between(entry, span.end()));
  }

  /** Entries differ in size, so any part may have nearly all of the bytes. */
  private Span between(long first, long end) {
    return new Span(first, end, span.bytes(), span.locator());
  }

  @Override
  public int compareTo(WalPiece other) {
    return Long.compare(span.first(), other.span.first());
  }
}
