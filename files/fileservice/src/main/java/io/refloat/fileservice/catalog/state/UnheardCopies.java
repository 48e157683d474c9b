package io.refloat.fileservice.catalog.state;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.UnheardCopy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The copies that had no say in their segments' seals. Had the others been on old disks, only such
 * a copy could show it, so it is not deleted before it has been asked, even if its log is. One that
 * does show acknowledged entries past the seal stays until an operator has seen that. Thread-safe.
 */
public final class UnheardCopies {
  /** Several times what a third of 2,000 servers leave. Past it the oldest unasked is forgotten. */
  private static final int MOST = 50_000;

  private final Map<Key, UnheardCopy> copies = new LinkedHashMap<>();

  private record Key(SegmentId segment, String node) {
    static Key of(UnheardCopy copy) {
      return new Key(SegmentId.of(copy.getSegment()), copy.getCopy().getNode());
    }
  }

  /** Oldest first. */
  public synchronized List<UnheardCopy> all() {
    return List.copyOf(copies.values());
  }

  /** Those that have shown a loss. */
  public List<UnheardCopy> cutOff() {
    return all().stream().filter(UnheardCopy::hasCutOff).toList();
  }

  public synchronized boolean contains(SegmentId segment, String node) {
    return copies.containsKey(new Key(segment, node));
  }

  synchronized void add(UnheardCopy copy) {
    copies.put(Key.of(copy), copy);
    if (copies.size() > MOST) {
      copies.values().stream()
          .filter(it -> !it.hasCutOff())
          .findFirst()
          .map(Key::of)
          .ifPresent(copies::remove);
    }
  }

  synchronized void settle(UnheardCopy heard) {
    copies.computeIfPresent(
        Key.of(heard), (_, known) -> heard.hasCutOff() ? heard : known.hasCutOff() ? known : null);
  }

  synchronized void acceptCutOff(Set<String> paths) {
    copies.values().removeIf(it -> it.hasCutOff() && paths.contains(it.getPath()));
  }
}
