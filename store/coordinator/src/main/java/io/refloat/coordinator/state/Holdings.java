package io.refloat.coordinator.state;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What all the {@linkplain FileHolder holders} of an image keep together. It looks at every
 * reference, so it does not belong on the core's thread.
 */
public final class Holdings {
  /** Every path, with whether anybody would miss it. */
  private final Map<String, Boolean> named = new HashMap<>();

  private final Set<String> givenUp = new HashSet<>();
  private final Set<String> givenUpRuns = new HashSet<>();

  private final List<SnapshotManifest> manifests = new ArrayList<>();
  private final Set<Long> openEpochs = new HashSet<>();
  private final Set<Long> openServers = new HashSet<>();

  public Holdings(ClusterImage image) {
    FileHolder.allIn(image).flatMap(FileHolder::holds).forEach(this::add);
    image.deadLogs().forEach(this::excuseWhatIsGoneOf);
  }

  private void add(Hold hold) {
    switch (hold) {
      case Hold.Rows rows -> add(rows.path(), rows.need());
      case Hold.Edits edits -> add(edits.log(), Hold.Need.NEEDED);
      case Hold.Whole(String path) -> add(path, Hold.Need.NEEDED);
      case Hold.FilesIn(var manifest) -> manifests.add(manifest);
      case Hold.EpochFolder(var epoch) -> openEpochs.add(epoch.value());
      case Hold.ServerFolders(var server) -> openServers.add(server.value());
    }
  }

  private void add(String path, Hold.Need need) {
    named.merge(path, need != Hold.Need.GIVEN_UP, Boolean::logicalOr);
    if (need == Hold.Need.BEING_GIVEN_UP) {
      givenUp.add(path);
    }
  }

  /** Nobody reads a dead log that has no tail, as one that was given up has not. */
  private void excuseWhatIsGoneOf(FencedWalState log) {
    if (log.isHandover()) {
      named.remove(log.path());
    } else if (log.tail().isEmpty()) {
      named.replace(log.path(), false);
    }
    log.lostRunPaths().forEach(givenUpRuns::add);
    log.lostRunPaths().forEach(it -> named.replace(it, false));
  }

  /** Those whose files may not be deleted either, though they are not among the {@link #named}. */
  public List<SnapshotManifest> manifests() {
    return Collections.unmodifiableList(manifests);
  }

  /** Every file and dead log that the state itself refers to, none of which may be deleted. */
  public Set<String> named() {
    return Collections.unmodifiableSet(named.keySet());
  }

  /** Those of them that somebody would miss, in a set that is the caller's own. */
  public Set<String> needed() {
    return new HashSet<>(Maps.filterValues(named, it -> it).keySet());
  }

  /** Whether an operator has given it up, and some shard has yet to go on without it. */
  public boolean isBeingGivenUp(String path) {
    return givenUp.contains(path) || isGivenUpRun(path);
  }

  public boolean isGivenUpRun(String path) {
    return givenUpRuns.contains(path);
  }

  /** The epochs whose sorted files may yet be reported. */
  public Set<Long> openEpochs() {
    return Collections.unmodifiableSet(openEpochs);
  }

  /** The incarnations whose logs, runs and flush notes are needed, though no record names them. */
  public Set<Long> openServers() {
    return Collections.unmodifiableSet(openServers);
  }
}
