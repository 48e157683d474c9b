package io.refloat.fileservice.catalog.state;

import io.refloat.protocol.Address;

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
    boolean alive) {
  /** Whether new copies can go to it. */
  public boolean takesCopies() {
    return alive && writable;
  }

  public NodeRecord withAlive(boolean nowAlive) {
    return new NodeRecord(name, rack, address, boot, writable, tight, nowAlive);
  }
}
