package io.refloat.coordinator.state;

import com.google.protobuf.ByteString;
import io.refloat.protocol.StorageLayout;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a server has split its log ahead. Only heirs read the manifest itself, so this costs the
 * coordinator nothing for each shard.
 *
 * @param files the numbers of those that it needs, in rising order; the last is its own
 */
public record CheckpointRef(IncarnationId server, Place place, List<Long> files) {
  public CheckpointRef {
    files = List.copyOf(files);
  }

  /**
   * Where a manifest lies.
   *
   * @param tailEntry every edit before this entry of the log is in its runs or in a recorded flush
   */
  public record Place(long file, ByteString locator, long offset, int bytes, long tailEntry) {}

  public Stream<String> paths() {
    return files.stream().map(file -> StorageLayout.aheadFile(server.value(), file));
  }
}
