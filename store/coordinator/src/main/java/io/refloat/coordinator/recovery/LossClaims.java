package io.refloat.coordinator.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.refloat.protocol.admin.LossClaim;
import java.util.List;

/**
 * The losses that callers tell of who could not have made what is missing. They are kept for one
 * term, since a true reporter repeats itself every second. For any thread.
 */
public final class LossClaims {
  private static final int MOST_OF_ONE = 64;
  private static final int MOST = 4_096;

  private final SetMultimap<String, String> pathsByReporter = LinkedHashMultimap.create();

  /** Returns whether it is new, and there was room for it. */
  synchronized boolean add(String reporter, String path) {
    return pathsByReporter.size() < MOST
        && pathsByReporter.get(reporter).size() < MOST_OF_ONE
        && pathsByReporter.put(reporter, path);
  }

  public synchronized boolean contains(String path) {
    return pathsByReporter.containsValue(path);
  }

  public synchronized void remove(String path) {
    pathsByReporter.values().removeIf(path::equals);
  }

  public synchronized List<LossClaim> all() {
    return pathsByReporter.entries().stream()
        .map(it -> LossClaim.newBuilder().setReporter(it.getKey()).setPath(it.getValue()).build())
        .toList();
  }
}
