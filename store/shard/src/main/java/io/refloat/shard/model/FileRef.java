package io.refloat.shard.model;

import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;

/**
 * A sorted file, as far as it lies in a range. After a split or merge, many shards share a file.
 *
 * @param locator spares whoever opens it a lookup
 */
public record FileRef(StoragePath path, long bytes, KeyRange range, Locator locator) {
  public FileRef(StoragePath path, long bytes, KeyRange range) {
    this(path, bytes, range, Locator.NONE);
  }
}
