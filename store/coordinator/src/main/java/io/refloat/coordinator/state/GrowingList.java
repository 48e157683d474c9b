package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** An immutable list that shares its array with the longer ones that are made from it. */
final class GrowingList<T> extends AbstractList<T> implements RandomAccess {
  private final AtomicReferenceArray<@Nullable T> items;
  private final int size;

  private GrowingList(AtomicReferenceArray<@Nullable T> items, int size) {
    this.items = items;
    this.size = size;
  }

  /** Leaves {@code list} as it is, and seldom copies it. */
  static <T> List<T> plus(List<T> list, T last) {
    int size = list.size();
    if (list instanceof GrowingList<T> growing
        && size < growing.items.length()
        && growing.items.compareAndSet(size, null, last)) {
      return new GrowingList<>(growing.items, size + 1);
    }
    var items = new AtomicReferenceArray<@Nullable T>(2 * size + 1);
    for (int i = 0; i < size; i++) {
      items.setPlain(i, list.get(i));
    }
    items.set(size, last);
    return new GrowingList<>(items, size + 1);
  }

  @Override
  public T get(int index) {
    return requireNonNull(items.get(Objects.checkIndex(index, size)));
  }

  @Override
  public int size() {
    return size;
  }
}
