package io.refloat.shard.model;

import io.refloat.filter.KeyMask;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of its range a scan returns: those that pass each part that is given.
 *
 * @param ranges any of them. They ascend, and none is empty or overlaps another
 * @param masks any of them
 */
public record KeySelection(
    List<KeyRange> ranges, List<KeyMask> masks, @Nullable BytePattern pattern) {
  public static final KeySelection ALL = new KeySelection(List.of(), List.of(), null);

  public KeySelection {
    for (int i = 0; i < ranges.size(); i++) {
      byte[] start = ranges.get(i).start();
      if (ranges.get(i).isEmpty()
          || (i > 0 && ranges.get(i - 1).endsAfter(start, 0, start.length))) {
        throw new InvalidRequestException(
            "a scan's ranges must ascend, and not be empty or overlap");
      }
    }
  }
}
