package io.refloat.fileservice.node;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import java.nio.file.Path;
import java.util.List;

/**
 * How a file node runs.
 *
 * @param name its identity, which must stay with its folder; the address may change
 * @param advertised where others reach it; port 0 stands for the one that it gets
 * @param repairBytesPerSecond how fast it may take in copies that nobody is waiting for, until the
 *     catalog has told it the cluster's rates
 * @param scrubBytesPerSecond how fast it may read its own copies in search of damage
 */
public record FileNodeSettings(
    String name,
    String rack,
    Address listen,
    Address advertised,
    Path folder,
    List<Address> catalog,
    long repairBytesPerSecond,
    long scrubBytesPerSecond) {
  private static final long DEFAULT_REPAIR_BYTES_PER_SECOND = 32 << 20;
  private static final long DEFAULT_SCRUB_BYTES_PER_SECOND = 4 << 20;

  public FileNodeSettings {
    catalog = List.copyOf(catalog);
    for (String word : List.of(name, rack)) {
      if (word.isEmpty() || word.length() > Limits.MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "a file node's name and rack have 1 to " + Limits.MAX_NAME_LENGTH + " characters");
      }
    }
    if (repairBytesPerSecond <= 0 || scrubBytesPerSecond <= 0) {
      throw new IllegalArgumentException("the rates of repair and scrubbing must be above 0");
    }
  }

  /** Reached where it listens, and with the default rates. */
  public FileNodeSettings(
      String name, String rack, Address listen, Path folder, List<Address> catalog) {
    this(
        name,
        rack,
        listen,
        listen,
        folder,
        catalog,
        DEFAULT_REPAIR_BYTES_PER_SECOND,
        DEFAULT_SCRUB_BYTES_PER_SECOND);
  }

  /** Where the node keeps its copy of a segment, for those who check on it from outside. */
  public Path pathOf(SegmentId segment) {
    return CopyFolder.pathIn(folder, segment);
  }

  public FileNodeSettings withAdvertised(Address address) {
    return new FileNodeSettings(
        name, rack, listen, address, folder, catalog, repairBytesPerSecond, scrubBytesPerSecond);
  }
}
