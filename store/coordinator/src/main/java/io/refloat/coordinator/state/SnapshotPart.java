package io.refloat.coordinator.state;

import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/** What one shard gave to a snapshot, and what a shard of a clone begins with. */
public record SnapshotPart(RowKeyRange range, ShardContents contents) {
  /** The path of each reference to a sorted file. */
  public Stream<String> paths() {
    return contents.files().stream().map(SortedFileRef::path);
  }

  /** The size of the files of some parts, each counted once. */
  public static long storedBytesOf(List<SnapshotPart> parts) {
    var sizes = new HashMap<String, Long>();
    parts.forEach(it -> it.contents.files().forEach(file -> sizes.put(file.path(), file.bytes())));
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
