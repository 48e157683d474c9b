package io.refloat.shard.model;

import io.refloat.storage.FileRemains;
import io.refloat.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What was left of files of runs that were given up, while those file nodes were silent. */
public record LostRuns(Map<StoragePath, List<FileRemains>> remains, Set<String> silentNodes) {
  public static final LostRuns NONE = new LostRuns(Map.of(), Set.of());
}
