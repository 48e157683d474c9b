package io.refloat.coordinator.gc;

import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.Holdings;
import io.refloat.coordinator.state.IdCounters;
import io.refloat.coordinator.state.TimeRecord;
import io.refloat.protocol.StorageLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Tells which files are strays: no record names them, and their writers can no longer report them.
 * Nothing can ever name a stray, so the answer stays true however old the image is. What was begun
 * after the image, with an epoch or incarnation that it does not know, is left alone.
 */
public final class UnreferencedFiles {
  private final IdCounters counters;
  private final TimeRecord time;
  private final Set<String> named;
  private final Set<Long> currentEpochs;
  private final Set<Long> neededLogs;
  private final Map<String, Long> latestAheadByFolder = new HashMap<>();

  public UnreferencedFiles(ClusterImage image) {
    counters = image.counters();
    time = image.time();
    var held = new Holdings(image);
    named = held.named();
    currentEpochs = held.openEpochs();
    neededLogs = held.openServers();
    for (CheckpointRef manifest : image.manifests()) {
      latestAheadByFolder.put(
          StorageLayout.aheadFolder(manifest.server().value()), manifest.place().file());
    }
  }

  public boolean contains(String path) {
    return !named.contains(path)
        && (isPast(path, StorageLayout.SORTED_FILES, counters.epoch(), currentEpochs)
            || isPast(path, StorageLayout.AHEAD_FILES, counters.incarnation(), neededLogs)
            || isPast(path, StorageLayout.FLUSH_NOTES, counters.incarnation(), neededLogs)
            || isOvertaken(path)
            || isNeedlessTimeMark(path)
            || isPast(path, StorageLayout.SERVER_LOGS, counters.incarnation(), neededLogs));
  }

  /** Whether it was split ahead by a server that has since had a later file recorded. */
  private boolean isOvertaken(String path) {
    String folder = path.substring(0, path.lastIndexOf('/') + 1);
    Long latest = latestAheadByFolder.get(folder);
    return latest != null && isPast(path, folder, latest, Set.of());
  }

  private boolean isNeedlessTimeMark(String path) {
    long starts = time.steps().coldStarts();
    return isPast(path, StorageLayout.TIME_MARKS, starts - 1, Set.of())
        || isPast(path, StorageLayout.COLD_STARTS, Long.MAX_VALUE, Set.of())
        || isPast(path, StorageLayout.timeMarkFolder(starts), time.runningMicros(), Set.of());
  }

  /** Whether the path is in the folder, under a number that has been given out and is over. */
  private static boolean isPast(String path, String folder, long lastGiven, Set<Long> current) {
    if (!path.startsWith(folder)) {
      return false;
    }
    int slash = path.indexOf('/', folder.length());
    try {
      long number = Long.parseLong(path, folder.length(), slash < 0 ? path.length() : slash, 10);
      return number <= lastGiven && !current.contains(number);
    } catch (NumberFormatException notOurs) {
      return false;
    }
  }
}
