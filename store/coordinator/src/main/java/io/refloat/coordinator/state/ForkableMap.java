package io.refloat.coordinator.state;

import com.google.common.collect.Iterators;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map by path that hands out unchanging copies of itself at once, however large it is. It is in
 * segments, each of which is copied as it is first changed after a fork. For one thread.
 */
final class ForkableMap<V> {
  private static final int SEGMENT_BITS = 8;
  private static final int SEGMENTS = 1 << SEGMENT_BITS;

  private final List<Map<String, V>> segments =
      new ArrayList<>(Collections.nCopies(SEGMENTS, Map.of()));

  /** Those that no fork shares. */
  private final BitSet own = new BitSet(SEGMENTS);

  @Nullable V get(String path) {
    return segments.get(segmentOf(path)).get(path);
  }

  void put(String path, V value) {
    writable(path).put(path, value);
  }

  /** A segment is let go with its last entry, since its table would never shrink. */
  @Nullable V remove(String path) {
    if (get(path) == null) {
      return null;
    }
    V removed = writable(path).remove(path);
    int segment = segmentOf(path);
    if (segments.get(segment).isEmpty()) {
      segments.set(segment, Map.of());
      own.clear(segment);
    }
    return removed;
  }

  /** Any thread may read it. */
  Map<String, V> fork() {
    own.clear();
    return new Fork<>(List.copyOf(segments));
  }

  private Map<String, V> writable(String path) {
    int segment = segmentOf(path);
    if (!own.get(segment)) {
      own.set(segment);
      segments.set(segment, new HashMap<>(segments.get(segment)));
    }
    return segments.get(segment);
  }

  /** By other bits than a segment's own table uses. */
  private static int segmentOf(Object path) {
    return (path.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SEGMENT_BITS);
  }

  private static final class Fork<V> extends AbstractMap<String, V> {
    private final List<Map<String, V>> segments;

    Fork(List<Map<String, V>> segments) {
      this.segments = segments;
    }

    @Override
    public @Nullable V get(Object path) {
      return segments.get(segmentOf(path)).get(path);
    }

    @Override
    public boolean containsKey(Object path) {
      return get(path) != null;
    }

    @Override
    public Set<Map.Entry<String, V>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public Iterator<Map.Entry<String, V>> iterator() {
          return Iterators.concat(
              Iterators.transform(
                  segments.iterator(),
                  it -> Collections.unmodifiableMap(it).entrySet().iterator()));
        }

        @Override
        public int size() {
          return segments.stream().mapToInt(Map::size).sum();
        }
      };
    }
  }
}
