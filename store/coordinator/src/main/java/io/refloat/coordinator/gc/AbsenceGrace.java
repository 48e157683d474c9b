package io.refloat.coordinator.gc;

import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.RoomRecord.Shortage;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.Optional;

/**
 * Excuses for half an hour a shortage that has begun or worsened while a node of storage was away.
 * The node's return does not end that, since the copies that repair made take time to move back.
 */
final class AbsenceGrace {
  /** Enough for a machine to restart. */
  private static final Duration GRACE = Duration.ofMinutes(30);

  /** Good news counts once it has lasted so long, since copies under way have yet to take room. */
  private static final Duration SETTLING = Duration.ofSeconds(15);

  private RoomRecord room;
  private Duration lackedNodesAt;
  private Duration wasAsShortAt;

  /** Goes on from what earlier coordinators have recorded. */
  AbsenceGrace(RoomRecord recorded, Duration now) {
    room = recorded;
    lackedNodesAt = now;
    wasAsShortAt = now;
  }

  /** Call it at least every round, with the engine's clock. */
  RoomRecord observe(StorageSpace space, Duration now) {
    Shortage seen = shortageOf(space);
    lackedNodesAt = space.lacksNodes() ? now : lackedNodesAt;
    wasAsShortAt = seen.compareTo(room.shortage()) >= 0 ? now : wasAsShortAt;
    boolean lacksNodes = space.lacksNodes() || (room.lacksNodes() && isRecent(lackedNodesAt, now));
    Shortage shortage =
        seen.compareTo(room.shortage()) < 0 && isRecent(wasAsShortAt, now) ? room.shortage() : seen;
    Optional<Duration> since =
        room.excusedSince()
            .or(
                () ->
                    lacksNodes ? Optional.of(Duration.ofMillis(now.toMillis())) : Optional.empty())
            .filter(_ -> shortage.compareTo(room.accepted()) > 0)
            .filter(it -> now.minus(it).compareTo(GRACE) < 0);
    // Storage can look better for the absence of a node that is full.
    boolean isHidden = lacksNodes && shortage.compareTo(room.accepted()) < 0;
    room =
        new RoomRecord(
            shortage,
            since.isPresent() || isHidden ? room.accepted() : shortage,
            lacksNodes,
            since);
    return room;
  }

  private static boolean isRecent(Duration then, Duration now) {
    return now.minus(then).compareTo(SETTLING) < 0;
  }

  private static Shortage shortageOf(StorageSpace space) {
    return switch (space.level()) {
      case AVAILABLE -> space.isShort() ? Shortage.NEARLY_FULL : Shortage.NONE;
      case FULL -> Shortage.FULL;
      case EXHAUSTED -> Shortage.EXHAUSTED;
    };
  }
}
