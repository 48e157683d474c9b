package io.refloat.coordinator.state;

/**
 * The name of an immutable file in storage, which has some neighbouring parts of one snapshot.
 *
 * @param range of those parts together
 * @param indexBytes how many bytes at its start just list the paths of their files
 * @param storedBytes of those files, each counted once
 */
public record SnapshotManifest(String path, RowKeyRange range, int indexBytes, long storedBytes) {}
