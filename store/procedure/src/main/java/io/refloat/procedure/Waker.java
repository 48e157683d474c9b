package io.refloat.procedure;

/** Wakes whoever waits for a key. A key is any value with {@code equals} and {@code hashCode}. */
@FunctionalInterface
public interface Waker {
  void wake(Object key);
}
