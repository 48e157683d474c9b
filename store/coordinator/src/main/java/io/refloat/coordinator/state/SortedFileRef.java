package io.refloat.coordinator.state;

import io.refloat.storage.Locator;

/**
 * A shard's reference to a sorted file, of which only the rows in {@code range} count.
 *
 * @param locator as its last owner reported it, so that the next need not look the file up
 * @param givenUp it is lost, and an operator lets the next owner go on with what is left of it
 */
public record SortedFileRef(
    String path, long bytes, RowKeyRange range, Locator locator, boolean givenUp) {
  public SortedFileRef(String path, long bytes, RowKeyRange range, Locator locator) {
    this(path, bytes, range, locator, false);
  }

  public SortedFileRef(String path, long bytes, RowKeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }

  public SortedFileRef withRange(RowKeyRange other) {
    return new SortedFileRef(path, bytes, other, locator, givenUp);
  }

  SortedFileRef withLocator(Locator other) {
    return new SortedFileRef(path, bytes, range, other, givenUp);
  }

  SortedFileRef asGivenUp() {
    return new SortedFileRef(path, bytes, range, locator, true);
  }
}
