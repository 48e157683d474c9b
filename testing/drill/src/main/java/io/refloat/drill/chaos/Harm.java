package io.refloat.drill.chaos;

import static io.refloat.drill.chaos.Target.CATALOG_MAJORITY;
import static io.refloat.drill.chaos.Target.CATALOG_MEMBER;
import static io.refloat.drill.chaos.Target.COORDINATOR;
import static io.refloat.drill.chaos.Target.EVERYTHING;
import static io.refloat.drill.chaos.Target.EVERY_COORDINATOR;
import static io.refloat.drill.chaos.Target.EVERY_FILE_NODE;
import static io.refloat.drill.chaos.Target.EVERY_SERVER;
import static io.refloat.drill.chaos.Target.FILE_NODE;
import static io.refloat.drill.chaos.Target.RACK;
import static io.refloat.drill.chaos.Target.SERVER;
import static io.refloat.drill.chaos.Target.TWO_RACKS;
import static io.refloat.drill.chaos.Target.WEAK_DISKS;

import java.util.List;
import java.util.Locale;

/** The kinds of fault. */
public enum Harm {
  KILL,
  PAUSE,
  /** The victims and the other nodes lose each other's packets. Clients still reach everybody. */
  PARTITION,
  /** Packets are lost in one direction only. */
  ONE_WAY_PARTITION,
  /** The victims are cut off from the nodes of one role, and still reach the rest. */
  PARTIAL_PARTITION,
  /** A firewall rejects the calls between the victims and one role, in one direction. */
  REJECTED_CALLS,
  LOSSY_LINKS,
  SLOW_DISK,
  FULL_DISK,
  CORRUPT_BYTES,
  WIPED_DISK,
  /** No read or sync ever ends, though the node runs. When it is over, the disk is a new one. */
  DEAD_DISK,
  /** The disk is remembered when the fault begins, and put back in a restart when it ends. */
  ROLLED_BACK_DISK,
  /** The victims die silently, and what they had not synced is gone. */
  POWER_LOSS,
  CLOCK_JUMP,
  /** Power loss of every node. They come back in no order. */
  CLUSTER_LOSS;

  /** One that is listed twice is drawn twice as often. */
  List<Target> targets() {
    return switch (this) {
      case KILL, PAUSE ->
          List.of(
              SERVER,
              SERVER,
              SERVER,
              COORDINATOR,
              COORDINATOR,
              FILE_NODE,
              CATALOG_MEMBER,
              RACK,
              RACK,
              TWO_RACKS,
              EVERY_SERVER,
              EVERY_COORDINATOR,
              CATALOG_MAJORITY);
      case PARTITION, ONE_WAY_PARTITION, LOSSY_LINKS ->
          List.of(SERVER, SERVER, COORDINATOR, FILE_NODE, CATALOG_MEMBER, RACK, RACK, TWO_RACKS);
      case PARTIAL_PARTITION, REJECTED_CALLS ->
          List.of(SERVER, COORDINATOR, FILE_NODE, CATALOG_MEMBER);
      case SLOW_DISK, FULL_DISK ->
          List.of(FILE_NODE, FILE_NODE, CATALOG_MEMBER, RACK, TWO_RACKS, EVERY_FILE_NODE);
      case CORRUPT_BYTES, WIPED_DISK, DEAD_DISK, ROLLED_BACK_DISK -> List.of(WEAK_DISKS);
      case POWER_LOSS -> List.of(RACK, RACK, TWO_RACKS, EVERY_FILE_NODE, CATALOG_MAJORITY);
      case CLOCK_JUMP -> List.of(SERVER, COORDINATOR, CATALOG_MEMBER, RACK, TWO_RACKS);
      case CLUSTER_LOSS -> List.of(EVERYTHING);
    };
  }

  /** Whether the victims are dead for as long as it lasts. */
  boolean kills() {
    return this == KILL || this == WIPED_DISK || cutsPower();
  }

  boolean cutsPower() {
    return this == POWER_LOSS || this == CLUSTER_LOSS;
  }

  /** Whether it loses bytes that were synced, which the fault model allows of one disk only. */
  boolean spoilsDisk() {
    return this == CORRUPT_BYTES
        || this == WIPED_DISK
        || this == DEAD_DISK
        || this == ROLLED_BACK_DISK;
  }

  boolean isOfLinks() {
    return switch (this) {
      case PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION, REJECTED_CALLS, LOSSY_LINKS -> true;
      default -> false;
    };
  }

  boolean needsShim() {
    return this == DEAD_DISK || (this != KILL && this != PAUSE && !spoilsDisk());
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
