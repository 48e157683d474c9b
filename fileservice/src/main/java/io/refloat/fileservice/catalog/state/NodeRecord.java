package io.refloat.fileservice.catalog.state;

import io.refloat.protocol.Address;
import io.refloat.storage.StorageSpace;

/**
 * A file node as the catalog last knew it.
 *
 * @param boot differs from one start of the node to the next
 * @param tight whether its disk is filling up
 */
public record NodeRecord(
    String name,
    String rack,
    Address address,
    long boot,
    boolean writable,
    boolean tight,
    boolean alive,
    StorageSpace space) {

  /** One that is far from full. */
  public NodeRecord(
      String name,
      String rack,
      Address address,
      long boot,
      boolean writable,
      boolean tight,
      boolean alive) {
    this(name, rack, address, boot, writable, tight, alive, StorageSpace.AMPLE);
  }

  /** Whether repair can put new copies on it. */
  public boolean takesCopies() {
    return alive && writable && !space.isFull();
  }

  public NodeRecord withAlive(boolean nowAlive) {
    return new NodeRecord(name, rack, address, boot, writable, tight, nowAlive, space);
  }
}
