package io.refloat.coordinator.state;

import io.refloat.storage.Locator;

/**
 * A shard's reference to a sorted file, of which only the rows in {@code range} count.
 *
 * @param locator as its last owner reported it, so that the next need not look the file up
 * @param loadEpoch that of all its cells if a bulk load has attached it, and otherwise 0
 */
public record SortedFileRef(
    String path,
    long bytes,
    RowKeyRange range,
    Locator locator,
    Standing standing,
    long loadEpoch) {
  /** What the next owner makes of the file. */
  public enum Standing {
    LIVE,
    /**
     * Its rows have been deleted. Only its write history is read, so that no retry brings one back,
     * and the first flush lets go of it.
     */
    CLEARED,
    /** It is lost, and an operator lets the next owner go on with what is left of it. */
    GIVEN_UP,
    /** No server is told of it, so only the coordinator can let go of it. */
    CLEARED_AND_GIVEN_UP;

    /** From the two flags by which it is stored and sent. */
    public static Standing of(boolean givenUp, boolean cleared) {
      if (givenUp) {
        return cleared ? CLEARED_AND_GIVEN_UP : GIVEN_UP;
      }
      return cleared ? CLEARED : LIVE;
    }
  }

  public SortedFileRef(String path, long bytes, RowKeyRange range, Locator locator) {
    this(path, bytes, range, locator, Standing.LIVE, 0);
  }

  public SortedFileRef(String path, long bytes, RowKeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }

  public boolean givenUp() {
    return standing == Standing.GIVEN_UP || standing == Standing.CLEARED_AND_GIVEN_UP;
  }

  public boolean cleared() {
    return standing == Standing.CLEARED || standing == Standing.CLEARED_AND_GIVEN_UP;
  }

  public SortedFileRef withRange(RowKeyRange other) {
    return other.equals(range)
        ? this
        : new SortedFileRef(path, bytes, other, locator, standing, loadEpoch);
  }

  SortedFileRef withLocator(Locator other) {
    return new SortedFileRef(path, bytes, range, other, standing, loadEpoch);
  }

  SortedFileRef asGivenUp() {
    return new SortedFileRef(path, bytes, range, locator, Standing.of(true, cleared()), loadEpoch);
  }

  SortedFileRef asCleared() {
    return new SortedFileRef(path, bytes, range, locator, Standing.of(givenUp(), true), loadEpoch);
  }

  SortedFileRef loadedAt(AssignmentEpoch epoch) {
    return new SortedFileRef(path, bytes, range, locator, standing, epoch.value());
  }
}
