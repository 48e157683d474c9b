package io.refloat.coordinator.state;

/**
 * Unflushed edits of one epoch, within the output of a log split. Only the rows in {@code range}
 * count.
 */
public record LogPiece(
    String path, long offset, long bytes, long edits, Epoch epoch, KeyRange range) {
  LogPiece withRange(KeyRange other) {
    return new LogPiece(path, offset, bytes, edits, epoch, other);
  }
}
