package io.refloat.coordinator.state;

import io.refloat.storage.Locator;

/**
 * A shard's reference to a sorted file, of which only the rows in {@code range} count.
 *
 * @param locator as its last owner reported it, so that the next need not look the file up
 * @param givenUp it is lost, and an operator lets the next owner go on with what is left of it
 */
public record SortedFile(
    String path, long bytes, KeyRange range, Locator locator, boolean givenUp) {
  public SortedFile(String path, long bytes, KeyRange range, Locator locator) {
    this(path, bytes, range, locator, false);
  }

  public SortedFile(String path, long bytes, KeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }

  public SortedFile withRange(KeyRange other) {
    return new SortedFile(path, bytes, other, locator, givenUp);
  }

  SortedFile withLocator(Locator other) {
    return new SortedFile(path, bytes, range, other, givenUp);
  }

  SortedFile asGivenUp() {
    return new SortedFile(path, bytes, range, locator, true);
  }
}
