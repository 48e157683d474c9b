package io.refloat.coordinator.state;

import io.refloat.storage.Locator;

/**
 * A shard's reference to a sorted file, of which only the rows in {@code range} count.
 *
 * @param locator as its last owner reported it, so that the next need not look the file up
 */
public record SortedFile(String path, long bytes, KeyRange range, Locator locator) {
  public SortedFile(String path, long bytes, KeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }

  public SortedFile withRange(KeyRange other) {
    return new SortedFile(path, bytes, other, locator);
  }

  SortedFile withLocator(Locator other) {
    return new SortedFile(path, bytes, range, other);
  }
}
