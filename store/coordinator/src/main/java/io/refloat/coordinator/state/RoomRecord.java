package io.refloat.coordinator.state;

import java.time.Duration;
import java.util.Optional;

/**
 * What coordinators of earlier builds saw of storage's room and nodes. It is part of the stored
 * formats, and nothing is decided by it.
 *
 * @param accepted the part of the shortage that no node's absence excuses
 * @param lacksNodes nodes are away, or have only just returned
 * @param excusedSince by the engine's clock, in whole milliseconds as it is stored; present while
 *     the shortage is worse than accepted
 */
public record RoomRecord(
    Shortage shortage, Shortage accepted, boolean lacksNodes, Optional<Duration> excusedSince) {
  public static final RoomRecord NONE =
      new RoomRecord(Shortage.NONE, Shortage.NONE, false, Optional.empty());

  /** From best to worst. */
  public enum Shortage {
    NONE,
    NEARLY_FULL,
    FULL,
    EXHAUSTED
  }
}
