package io.refloat.coordinator.state;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the coordinator remembers of those parts of a snapshot that are in storage.
 *
 * @param manifests in order of key, from the snapshot's start and with no gap
 * @param unloaded how many of the first do not have their parts in memory as well
 * @param bequests of all those parts. They stay counted, since a dead log is kept in the state
 * @param givenUp the files and manifests that an operator has given up, which no manifest can say
 */
public record StoredParts(
    List<SnapshotManifest> manifests,
    int unloaded,
    List<UnflushedWalRef> bequests,
    Set<String> givenUp) {
  public static final StoredParts NONE = new StoredParts(List.of(), 0, List.of(), Set.of());

  /** Those that have not been given up. No other is ever read again. */
  public Stream<SnapshotManifest> readable() {
    return manifests.stream().filter(it -> !givenUp.contains(it.path()));
  }

  /** The last whose parts are not in memory. */
  public Optional<SnapshotManifest> nextToLoad() {
    return unloaded == 0 ? Optional.empty() : Optional.of(manifests.get(unloaded - 1));
  }

  /** The first whose parts are in memory too. */
  public Optional<SnapshotManifest> nextToUnload() {
    return unloaded == manifests.size() ? Optional.empty() : Optional.of(manifests.get(unloaded));
  }

  /** A part as it was read from a manifest, with the files marked that were given up since. */
  public SnapshotPart marking(SnapshotPart part, AssignmentEpoch latest) {
    List<String> own = part.paths().filter(givenUp::contains).toList();
    return own.isEmpty()
        ? part
        : new SnapshotPart(part.range(), part.contents().givingUp(own, latest));
  }

  /** With one more manifest, whose parts are still in memory. */
  StoredParts plus(SnapshotManifest manifest, Stream<UnflushedWalRef> itsBequests) {
    return new StoredParts(
        Stream.concat(manifests.stream(), Stream.of(manifest)).toList(),
        unloaded,
        Stream.concat(bequests.stream(), itsBequests).toList(),
        givenUp);
  }

  StoredParts withUnloaded(int count) {
    return new StoredParts(manifests, count, bequests, givenUp);
  }

  StoredParts givingUp(List<String> paths) {
    return new StoredParts(
        manifests,
        unloaded,
        bequests,
        ImmutableSet.<String>builder().addAll(givenUp).addAll(paths).build());
  }
}
