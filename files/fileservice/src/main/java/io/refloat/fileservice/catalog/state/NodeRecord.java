package io.refloat.fileservice.catalog.state;

import io.refloat.protocol.Address;
import io.refloat.protocol.files.Retirement;
import io.refloat.storage.StorageSpace;

/**
 * A file node as the catalog last knew it.
 *
 * @param boot differs from one start of the node to the next
 * @param tight whether its disk is filling up
 * @param diskDead whether it last said that its disk had failed or hung for long
 */
public record NodeRecord(
    String name,
    String rack,
    Address address,
    long boot,
    boolean writable,
    boolean tight,
    boolean alive,
    StorageSpace space,
    long diskBytes,
    Retirement retirement,
    boolean diskDead) {

  /** One that is in service and far from full, and does not say how large its disk is. */
  public NodeRecord(
      String name,
      String rack,
      Address address,
      long boot,
      boolean writable,
      boolean tight,
      boolean alive) {
    this(
        name,
        rack,
        address,
        boot,
        writable,
        tight,
        alive,
        StorageSpace.AMPLE,
        0,
        Retirement.IN_SERVICE,
        false);
  }

  /** Whether repair can put new copies on it. */
  public boolean takesCopies() {
    return alive && writable && !space.isFull() && !isLeaving();
  }

  /** Whether it is retiring, or has retired. */
  public boolean isLeaving() {
    return retirement != Retirement.IN_SERVICE;
  }

  /** Its share of the data is in proportion to this. */
  public double weight() {
    return (double) Math.max(diskBytes, 1);
  }

  public NodeRecord withAlive(boolean nowAlive) {
    return new NodeRecord(
        name,
        rack,
        address,
        boot,
        writable,
        tight,
        nowAlive,
        space,
        diskBytes,
        retirement,
        diskDead);
  }

  public NodeRecord with(Retirement stage) {
    return new NodeRecord(
        name, rack, address, boot, writable, tight, alive, space, diskBytes, stage, diskDead);
  }
}
