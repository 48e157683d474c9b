package io.refloat.coordinator.detection;

import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Which troubles one server shows, and since when on the detector's clock. It judges nothing. */
final class ServerHealth {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int SMOOTHING = 8;

  /** Fewer could be the work of pauses, or of a link that loses packets of any size. */
  private static final int TELLING_LARGE_LOSSES = 3;

  final String rack;
  private final boolean joining;
  private final long late;
  private final long silence;
  private final long heartbeat;
  private final SequencedMap<ShardId, Long> closingSince = new LinkedHashMap<>();
  private long lastHeard;
  private long lastHeartbeat;
  private long lastClosedInOrder;
  private long usualDelay;
  private long starvedSince = NEVER;
  private long stalledSince = NEVER;
  private long withoutCatalogSince = NEVER;
  private long hungUpSince = NEVER;
  private long losingLargeSince = NEVER;
  private int largeLosses;
  private boolean everHeard;
  private boolean everAnswered;
  private boolean everFailed;

  /** One that is still {@code joining} has no shards, and owes nothing but its first heartbeat. */
  ServerHealth(String rack, boolean joining, Timeouts timeouts, long now) {
    this.rack = rack;
    this.joining = joining;
    late = timeouts.late().toNanos();
    silence = timeouts.silence().toNanos();
    heartbeat = timeouts.heartbeat().toNanos();
    lastHeard = now;
    lastHeartbeat = now;
  }

  void heard(long now) {
    lastHeard = now;
    everHeard = true;
  }

  void answered(long now) {
    heard(now);
    everAnswered = true;
    hungUpSince = NEVER;
  }

  void setLargeCallLost(boolean lost, long now) {
    largeLosses = lost ? largeLosses + 1 : 0;
    losingLargeSince =
        largeLosses >= TELLING_LARGE_LOSSES ? Math.min(losingLargeSince, now) : NEVER;
  }

  void setHungUp(boolean hungUp, long now) {
    everFailed = true;
    hungUpSince = hungUp ? Math.min(hungUpSince, now) : NEVER;
  }

  void heartbeat(Duration logStalled, Duration catalogUnanswered, Duration overslept, long now) {
    heard(now);
    lastHeartbeat = now;
    long delay = Math.min(Math.max(logStalled.toNanos(), overslept.toNanos()), late);
    usualDelay += (delay - usualDelay) / SMOOTHING;
    starvedSince = 2 * overslept.toNanos() >= heartbeat ? Math.min(starvedSince, now) : NEVER;
    stalledSince = logStalled.toNanos() >= late ? Math.min(stalledSince, now) : NEVER;
    withoutCatalogSince =
        catalogUnanswered.toNanos() >= late ? Math.min(withoutCatalogSince, now) : NEVER;
  }

  void closing(ShardId shard, long now) {
    closingSince.putIfAbsent(shard, now);
  }

  /**
   * A server that works off its closes in order is not to blame for how many it was given. One that
   * passes over a close is, however many later ones it ends.
   */
  void closed(ShardId shard, long now) {
    Long since = closingSince.remove(shard);
    if (since != null
        && (closingSince.isEmpty() || since <= closingSince.firstEntry().getValue())) {
      lastClosedInOrder = now;
    }
  }

  /** How long it has lately been waiting for its log or for a processor, at a random moment. */
  long usualDelay() {
    return usualDelay;
  }

  boolean isJoining() {
    return joining;
  }

  /** Whether it has been heard from in this term, and lately. */
  boolean isHeard(long now) {
    return everHeard && !isLate(now);
  }

  boolean isLate(long now) {
    return now - lastHeard > late;
  }

  private boolean hasHungUp() {
    return hungUpSince != NEVER;
  }

  boolean hasHungUpFor(Duration time, long now) {
    return hasHungUp() && now - hungUpSince > time.toNanos();
  }

  /** Whether it has hung up, or has been called and never answered. */
  boolean isOutOfReach() {
    return hasHungUp() || (everFailed && !everAnswered);
  }

  /** Whether it is heard, and can be called. One that could be has a while to be found again. */
  boolean isInTouch(long now) {
    return isHeard(now) && everAnswered && (!hasHungUp() || now - hungUpSince <= late);
  }

  /** Whether its heartbeats come, but it has answered no call in this term. */
  boolean isOnlyHeard(long now) {
    return isHeard(now) && !everAnswered;
  }

  /** What a server last said of itself counts only for as long as it is heard. */
  boolean shows(DeathCause cause, long now) {
    if (joining) {
      return cause == DeathCause.NOT_JOINED;
    }
    return cause == DeathCause.SILENT ? !isHeard(now) : isHeard(now) && onset(cause) <= now;
  }

  /** When the trouble began to count, or will if nothing changes. */
  long onset(DeathCause cause) {
    return switch (cause) {
      case SILENT -> lastHeard;
      case LOG_STALLED -> stalledSince;
      case NO_HEARTBEATS -> lastHeartbeat + silence;
      case LOSES_LARGE_PACKETS -> losingLargeSince;
      case STARVED -> starvedSince;
      case NO_CATALOG -> withoutCatalogSince;
      case CANNOT_CLOSE ->
          closingSince.isEmpty()
              ? NEVER
              : Math.max(closingSince.firstEntry().getValue(), lastClosedInOrder) + late;
      case NOT_JOINED -> joining ? lastHeartbeat : NEVER;
      case PROCESS_GONE, INTERNAL_ERROR, RESIGNED, REPLACED, UNRECORDED_SHARD, DENIED_SHARD ->
          NEVER;
    };
  }
}
