package io.refloat.coordinator.gc;

import static io.refloat.storage.StorageSpace.GRACE;
import static io.refloat.storage.StorageSpace.SETTLING;

import com.google.common.collect.Comparators;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.RoomRecord.Shortage;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Excuses for half an hour a shortage that has begun or worsened while a node of storage was away.
 * The node's return does not end that, since the copies that repair made take time to move back.
 * One that has worsened while no coordinator ran is excused until a server rules an absence out.
 */
final class AbsenceGrace {
  private static final List<Shortage> BY_SEVERITY = List.of(Shortage.values());

  private RoomRecord room;
  private Duration lackedNodesAt;
  private Duration wasAsShortAt;
  private boolean hasMissedSome;

  /** The excuse rests only on what no coordinator saw. */
  private boolean isPresumed;

  /** Goes on from what earlier coordinators have recorded. */
  AbsenceGrace(RoomRecord recorded, boolean isSuccessor, Duration now) {
    // On disks that were full with no excuse, undo was to give way whatever came next.
    hasMissedSome = isSuccessor && stillAccepted(recorded).compareTo(Shortage.FULL) < 0;
    room = recorded;
    lackedNodesAt = now;
    wasAsShortAt = now;
  }

  /** Call it at least every round, with the engine's clock. */
  RoomRecord observe(StorageSpace space, Duration now) {
    Shortage seen = BY_SEVERITY.get(space.severity());
    lackedNodesAt = space.lacksNodes() ? now : lackedNodesAt;
    wasAsShortAt = seen.compareTo(room.shortage()) >= 0 ? now : wasAsShortAt;
    boolean lacksNodes = space.lacksNodes() || (room.lacksNodes() && isRecent(lackedNodesAt, now));
    Shortage shortage =
        seen.compareTo(room.shortage()) < 0 && isRecent(wasAsShortAt, now) ? room.shortage() : seen;
    // What is back before the node is was not hidden by its absence, but is new.
    boolean isNew =
        (space.lacksNodes() || hasMissedSome) && shortage.compareTo(room.shortage()) > 0;
    Shortage accepted = isNew ? stillAccepted(room) : room.accepted();
    Optional<Duration> since =
        room.excusedSince()
            .or(
                () ->
                    lacksNodes || hasMissedSome
                        ? Optional.of(Duration.ofMillis(now.toMillis()))
                        : Optional.empty())
            .filter(_ -> shortage.compareTo(accepted) > 0)
            .filter(it -> now.minus(it).compareTo(GRACE) < 0);
    // Storage can look better for the absence of a node that is full.
    boolean isHidden = space.lacksNodes() && shortage.compareTo(accepted) < 0;
    isPresumed = since.isPresent() && !lacksNodes && (isPresumed || room.excusedSince().isEmpty());
    hasMissedSome = false;
    room =
        new RoomRecord(
            shortage, since.isPresent() || isHidden ? accepted : shortage, lacksNodes, since);
    return room;
  }

  /** A server sees this severity, of which an absence may explain no more than {@code doubted}. */
  void witnessed(int seen, int doubted) {
    if (isPresumed
        && seen >= BY_SEVERITY.indexOf(room.shortage())
        && doubted <= BY_SEVERITY.indexOf(room.accepted())) {
      room = new RoomRecord(room.shortage(), room.shortage(), false, Optional.empty());
      isPresumed = false;
    }
  }

  private static Shortage stillAccepted(RoomRecord room) {
    return Comparators.min(room.accepted(), room.shortage());
  }

  private static boolean isRecent(Duration then, Duration now) {
    return now.minus(then).compareTo(SETTLING) < 0;
  }
}
