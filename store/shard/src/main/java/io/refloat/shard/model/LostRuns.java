package io.refloat.shard.model;

import io.refloat.storage.FileRemains;
import io.refloat.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What was left of files of runs that were given up, while those file nodes were silent. */
public record LostRuns(Map<StoragePath, File> remains, Set<String> silentNodes) {
  public static final LostRuns NONE = new LostRuns(Map.of(), Set.of());

  /**
   * What is left of one.
   *
   * @param runs their lengths by their offsets, unless the file's manifest is lost too
   */
  public record File(List<FileRemains> stretches, Map<Long, Long> runs) {}
}
