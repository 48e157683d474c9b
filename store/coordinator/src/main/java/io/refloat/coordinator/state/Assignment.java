package io.refloat.coordinator.state;

/**
 * Who owns a shard: a small state machine, of which these methods are all the transitions.
 *
 * <pre>
 *   CLOSED ──► OPENING ──► OPEN ──► CLOSING ──► CLOSED       the server confirmed the close
 *                 └────────────────────┘
 *   OPENING, OPEN, CLOSING ──► RECOVERING ──► CLOSED         its log was fenced and handed on
 * </pre>
 *
 * Only a closed shard can be opened, and no timeout leads to {@code CLOSED}. That is why a shard
 * has at most one writer.
 *
 * @param server the owner or, while {@code CLOSED}, the last one
 * @param changesRecorded how many flushes and compactions of this epoch have been recorded
 * @param flushedThrough the files hold every edit of this epoch up to this counter
 */
public record Assignment(
    Phase phase,
    IncarnationId server,
    AssignmentEpoch epoch,
    long changesRecorded,
    long flushedThrough,
    CrashCount crashes) {
  static final Assignment NEW =
      new Assignment(Phase.CLOSED, IncarnationId.NONE, AssignmentEpoch.NONE, 0, 0, CrashCount.NONE);

  /** Where the machine stands. */
  public enum Phase {
    CLOSED,
    OPENING,
    OPEN,
    CLOSING,
    RECOVERING
  }

  /** Whether {@code server} is alive, and may have the shard open. */
  public boolean hasLivingOwner() {
    return phase != Phase.CLOSED && phase != Phase.RECOVERING;
  }

  /** How many servers have crashed while they opened it, since it last served. */
  public int deathsWhileOpening() {
    return crashes.whileOpening();
  }

  Assignment opening(IncarnationId owner, AssignmentEpoch next) {
    require(phase == Phase.CLOSED, "be opened");
    return new Assignment(Phase.OPENING, owner, next, 0, 0, crashes);
  }

  Assignment opened() {
    require(phase == Phase.OPENING, "have opened");
    return in(Phase.OPEN, crashes.opened());
  }

  Assignment closing() {
    require(phase == Phase.OPENING || phase == Phase.OPEN, "be closed");
    return in(Phase.CLOSING);
  }

  Assignment closed() {
    require(phase == Phase.CLOSING, "have closed");
    return in(Phase.CLOSED);
  }

  Assignment orphaned() {
    require(hasLivingOwner(), "lose its owner");
    return in(Phase.RECOVERING);
  }

  Assignment with(CrashCount count) {
    return in(phase, count);
  }

  Assignment recovered() {
    require(phase == Phase.RECOVERING, "be recovered");
    return in(Phase.CLOSED);
  }

  Assignment recorded(long flushedCounter) {
    require(phase != Phase.CLOSED, "change its files");
    long flushed = Math.max(flushedThrough, flushedCounter);
    return new Assignment(phase, server, epoch, changesRecorded + 1, flushed, crashes);
  }

  private Assignment in(Phase next) {
    return in(next, crashes);
  }

  private Assignment in(Phase next, CrashCount count) {
    return new Assignment(next, server, epoch, changesRecorded, flushedThrough, count);
  }

  private void require(boolean allowed, String what) {
    if (!allowed) {
      throw new IllegalStateException("a shard that is " + phase + " cannot " + what);
    }
  }
}
