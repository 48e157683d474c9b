package io.refloat.coordinator.snapshots;

import io.refloat.protocol.StorageLayout;

/** Names a manifest. A coordinator writes them one at a time, with rising numbers from 1. */
public record ManifestNumber(long generation, long number) {
  /** Comes before every manifest. */
  public static final ManifestNumber NONE = new ManifestNumber(0, 0);

  ManifestNumber next() {
    return new ManifestNumber(generation, number + 1);
  }

  String path() {
    return StorageLayout.snapshotManifestFolder(generation) + number;
  }
}
