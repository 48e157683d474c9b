package io.refloat.coordinator.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * All of a shard's data, apart from what its current owner has logged and not flushed.
 *
 * @param pieces for any one row, in the order of their edits
 */
public record Contents(List<SortedFile> files, List<LogPiece> pieces) {
  public static final Contents EMPTY = new Contents(List.of(), List.of());

  public Contents {
    files = List.copyOf(files);
    pieces = List.copyOf(pieces);
  }

  /** The bytes of log that whoever opens the shard must replay. */
  public long bytesToReplay() {
    long bytes = 0;
    for (LogPiece piece : pieces) {
      bytes += piece.bytes();
    }
    return bytes;
  }

  /** The path of every reference, so a path may come more than once. */
  public Stream<String> paths() {
    return Stream.concat(files.stream().map(SortedFile::path), pieces.stream().map(LogPiece::path));
  }

  /** What the child of a split inherits. */
  Contents clippedTo(KeyRange child) {
    return new Contents(
        files.stream()
            .flatMap(file -> file.range().clippedTo(child).map(file::withRange).stream())
            .toList(),
        pieces.stream()
            .flatMap(piece -> piece.range().clippedTo(child).map(piece::withRange).stream())
            .toList());
  }

  /**
   * What the child of a merge inherits. Two parts of a file that meet become one again, so that
   * splitting and merging by turns does not multiply references.
   */
  Contents followedBy(Contents upper) {
    var joined = new ArrayList<>(files);
    upper.files.forEach(file -> join(joined, file));
    return new Contents(
        joined,
        Stream.concat(pieces.stream(), upper.pieces.stream())
            .sorted(Comparator.comparingLong(piece -> piece.epoch().value()))
            .toList());
  }

  private static void join(List<SortedFile> files, SortedFile upper) {
    for (int i = 0; i < files.size(); i++) {
      SortedFile lower = files.get(i);
      if (lower.path().equals(upper.path()) && lower.range().end().equals(upper.range().start())) {
        files.set(i, lower.withRange(new KeyRange(lower.range().start(), upper.range().end())));
        return;
      }
    }
    files.add(upper);
  }
}
