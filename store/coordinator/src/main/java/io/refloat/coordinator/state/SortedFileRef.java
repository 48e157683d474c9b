package io.refloat.coordinator.state;

import io.refloat.storage.Locator;

/**
 * A shard's reference to a sorted file, of which only the rows in {@code range} count.
 *
 * @param locator as its last owner reported it, so that the next need not look the file up
 * @param givenUp it is lost, and an operator lets the next owner go on with what is left of it
 * @param cleared its rows have been deleted. The next owner reads only its write history, so that
 *     no retry brings one back, and lets go of it with its first flush
 * @param loadEpoch that of all its cells if a bulk load has attached it, and otherwise 0
 */
public record SortedFileRef(
    String path,
    long bytes,
    RowKeyRange range,
    Locator locator,
    boolean givenUp,
    boolean cleared,
    long loadEpoch) {
  public SortedFileRef(String path, long bytes, RowKeyRange range, Locator locator) {
    this(path, bytes, range, locator, false, false, 0);
  }

  public SortedFileRef(String path, long bytes, RowKeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }

  public SortedFileRef withRange(RowKeyRange other) {
    return other.equals(range)
        ? this
        : new SortedFileRef(path, bytes, other, locator, givenUp, cleared, loadEpoch);
  }

  SortedFileRef withLocator(Locator other) {
    return new SortedFileRef(path, bytes, range, other, givenUp, cleared, loadEpoch);
  }

  SortedFileRef asGivenUp() {
    return new SortedFileRef(path, bytes, range, locator, true, cleared, loadEpoch);
  }

  SortedFileRef asCleared() {
    return new SortedFileRef(path, bytes, range, locator, givenUp, true, loadEpoch);
  }

  SortedFileRef loadedAt(AssignmentEpoch epoch) {
    return new SortedFileRef(path, bytes, range, locator, givenUp, cleared, epoch.value());
  }
}
