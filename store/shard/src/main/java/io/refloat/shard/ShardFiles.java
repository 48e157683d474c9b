package io.refloat.shard;

import io.refloat.shard.file.FileOutline;
import io.refloat.shard.file.SortedFile;
import io.refloat.storage.Locator;
import java.util.List;

/** A shard's flushed files at one moment. It does not keep them from being deleted. */
public final class ShardFiles {
  private final List<SortedFile> files;

  ShardFiles(List<SortedFile> files) {
    this.files = files;
  }

  public boolean isEmpty() {
    return files.isEmpty();
  }

  public boolean isSameAs(ShardFiles other) {
    return files.equals(other.files);
  }

  /** Where they lie, as far as this server has heard. */
  public List<Locator> locators() {
    return files.stream().map(SortedFile::locator).toList();
  }

  /** Their {@linkplain FileOutline#encode list}. It reads each that is not cached, once. */
  public byte[] outline() {
    List<SortedFile> withHistory = WriteHistory.withLatestCheckpoints(files);
    return FileOutline.encode(
        files.stream().map(it -> it.outline(withHistory.contains(it))).iterator());
  }
}
