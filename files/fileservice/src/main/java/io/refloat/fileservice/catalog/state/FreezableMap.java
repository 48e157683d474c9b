package io.refloat.fileservice.catalog.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map that can be read out as it was at one moment, a little at a time, while it goes on
 * changing. Freezing copies nothing: a value is set aside only if it changes before it has been
 * read. Not thread-safe.
 */
final class FreezableMap<K extends Comparable<K>, V> {
  private final NavigableMap<K, V> live = new TreeMap<>();
  private final NavigableMap<K, Optional<V>> setAside = new TreeMap<>();
  private boolean frozen;

  /** Live keys up to this one have been read out. */
  private @Nullable K cursor;

  private boolean passedAllLive;

  NavigableMap<K, V> view() {
    return Collections.unmodifiableNavigableMap(live);
  }

  @Nullable V get(K key) {
    return live.get(key);
  }

  void put(K key, V value) {
    changed(key, live.put(key, value));
  }

  void remove(K key) {
    changed(key, live.remove(key));
  }

  void freeze() {
    thaw();
    frozen = true;
  }

  void thaw() {
    frozen = false;
    cursor = null;
    passedAllLive = false;
    setAside.clear();
  }

  /** Up to {@code limit} more of the frozen entries, in no order; none once all have been read. */
  List<Map.Entry<K, V>> readFrozen(int limit) {
    var batch = new ArrayList<Map.Entry<K, V>>(limit);
    var unread = (cursor == null ? live : live.tailMap(cursor, false)).entrySet().iterator();
    while (!passedAllLive && batch.size() < limit && unread.hasNext()) {
      Map.Entry<K, V> entry = unread.next();
      cursor = entry.getKey();
      if (!setAside.containsKey(entry.getKey())) {
        batch.add(Map.entry(entry.getKey(), entry.getValue()));
      }
    }
    passedAllLive |= !unread.hasNext();
    while (passedAllLive && batch.size() < limit && !setAside.isEmpty()) {
      Map.Entry<K, Optional<V>> earlier = setAside.pollFirstEntry();
      earlier.getValue().ifPresent(value -> batch.add(Map.entry(earlier.getKey(), value)));
    }
    return batch;
  }

  private void changed(K key, @Nullable V earlier) {
    if (frozen && !passedAllLive && (cursor == null || key.compareTo(cursor) > 0)) {
      setAside.putIfAbsent(key, Optional.ofNullable(earlier));
    }
  }
}
