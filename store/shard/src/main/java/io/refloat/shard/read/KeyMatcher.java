package io.refloat.shard.read;

import io.refloat.filter.ByteRegex;
import io.refloat.filter.KeyMask;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page's filters on keys, compiled. It also tells how far a scan can seek without missing a
 * row.
 */
final class KeyMatcher {
  /** Keys to which one can seek. The methods are those of a {@link KeyMask}. */
  private interface KeySet {
    byte @Nullable [] firstFrom(byte[] key);

    byte @Nullable [] endBelow(byte[] end);
  }

  private final FilterWork work;
  private final @Nullable ByteRegex pattern;

  /** A wanted key is in all of them. */
  private final List<KeySet> sets = new ArrayList<>();

  KeyMatcher(KeySelection keys, FilterWork work) {
    this.work = work;
    pattern = work.compile(keys.pattern());
    if (!keys.ranges().isEmpty()) {
      sets.add(new Ranges(keys.ranges(), keys.ranges().stream().map(KeyRange::start).toList()));
    }
    if (!keys.masks().isEmpty()) {
      sets.add(new Masks(keys.masks(), work));
    }
    if (pattern != null) {
      sets.add(new Masks(List.of(pattern.head()), work));
    }
  }

  boolean acceptsRowOf(StoredCell cell) {
    if (sets.isEmpty()) {
      return true;
    }
    byte[] key = cell.copyRow();
    return Arrays.equals(firstFrom(key), key)
        && (pattern == null || work.matches(pattern, ByteBuffer.wrap(key)));
  }

  /**
   * No wanted key lies from {@code key} up to the result. Null if none lies from there on at all.
   */
  byte @Nullable [] firstFrom(byte[] key) {
    byte[] bound = key;
    for (int i = 0; i < sets.size() && bound != null; i++) {
      bound = sets.get(i).firstFrom(bound);
    }
    return bound;
  }

  /** No wanted key lies from the result up to {@code end}. Null if none lies below that at all. */
  byte @Nullable [] endBelow(byte[] end) {
    byte[] bound = end;
    for (int i = 0; i < sets.size() && bound != null; i++) {
      bound = sets.get(i).endBelow(bound);
    }
    return bound;
  }

  private record Ranges(List<KeyRange> ranges, List<byte[]> starts) implements KeySet {
    @Override
    public byte @Nullable [] firstFrom(byte[] key) {
      int below = startsBelow(key);
      if (below > 0 && ranges.get(below - 1).contains(key)) {
        return key;
      }
      return below < starts.size() ? starts.get(below) : null;
    }

    @Override
    public byte @Nullable [] endBelow(byte[] end) {
      int below = startsBelow(end);
      if (below == 0) {
        return null;
      }
      return ranges.get(below - 1).contains(end) ? end : ranges.get(below - 1).end();
    }

    private int startsBelow(byte[] key) {
      int found = Collections.binarySearch(starts, key, Arrays::compareUnsigned);
      return found >= 0 ? found : -found - 1;
    }
  }

  private record Masks(List<KeyMask> masks, long steps, FilterWork work) implements KeySet {
    Masks(List<KeyMask> masks, FilterWork work) {
      this(masks, masks.stream().mapToLong(mask -> mask.length() + 1L).sum(), work);
    }

    @Override
    public byte @Nullable [] firstFrom(byte[] key) {
      work.compute(steps);
      return masks.stream()
          .map(mask -> mask.firstFrom(key))
          .filter(Objects::nonNull)
          .min(Arrays::compareUnsigned)
          .orElse(null);
    }

    @Override
    public byte @Nullable [] endBelow(byte[] end) {
      work.compute(steps);
      return masks.stream()
          .map(mask -> mask.endBelow(end))
          .filter(Objects::nonNull)
          .max(Arrays::compareUnsigned)
          .orElse(null);
    }
  }
}
