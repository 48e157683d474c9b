package io.refloat.drill.members;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Follows another machine's clock by round trips that read it. A reading is good to half its trip,
 * and less good with age, since the clocks drift. The drift is measured too, so that a quick trip
 * in a calm moment carries through a long busy one. Safe from any thread.
 */
public final class ClockFit {
  /** Twice what a quartz clock that nobody steers is allowed. */
  private static final double MOST_DRIFT = 200e-6;

  /** How far a clock's rate may stray from its mean, as it warms or cools. */
  private static final double MOST_WANDER = 20e-6;

  /** The drift is measured from the best of the readings that come this soon. */
  private static final long FIRST_READINGS_NANOS = Duration.ofSeconds(3).toNanos();

  private final double unmeasuredDrift;
  private volatile Line line = new Line(new Reading(0, 0, 0), 0, 0);
  private @Nullable Reading anchor;
  private long beganAt;
  private long worstError;

  /** At our time {@code at}, their clock was {@code offset} ahead. */
  private record Reading(long at, long offset, long halfTrip) {}

  /** Their clock gains at {@code rate}, give or take {@code doubt}. */
  private record Line(Reading through, double rate, double doubt) {
    long offsetAt(long ours) {
      return through.offset() + (long) (rate * (ours - through.at()));
    }

    long errorAt(long ours) {
      return through.halfTrip() + (long) Math.ceil(doubt * Math.abs(ours - through.at()));
    }
  }

  public ClockFit() {
    this(MOST_DRIFT);
  }

  private ClockFit(double unmeasuredDrift) {
    this.unmeasuredDrift = unmeasuredDrift;
  }

  /** For a clock that is this machine's own, counted from another origin. */
  static ClockFit ofThisMachine() {
    return new ClockFit(0);
  }

  /** Notes that their clock showed {@code theirs} between two readings of ours, in nanoseconds. */
  public synchronized void add(long sent, long theirs, long received) {
    long halfTrip = Math.ceilDiv(received - sent, 2);
    var reading = new Reading(sent + halfTrip, theirs - (sent + halfTrip), halfTrip);
    if (anchor == null) {
      beginWith(reading);
      return;
    }
    long error = line.errorAt(received);
    long apart = Math.abs(reading.offset() - line.offsetAt(reading.at()));
    if (apart > error + halfTrip) { // Their clock has jumped, or is being steered.
      worstError = Math.max(worstError, apart + halfTrip);
      beginWith(reading);
      return;
    }
    worstError = Math.max(worstError, error);
    if (halfTrip < error) {
      anchor = reading.at() - beganAt < FIRST_READINGS_NANOS ? reading : anchor;
      line = lineThrough(anchor, reading);
    }
  }

  private void beginWith(Reading reading) {
    anchor = reading;
    beganAt = reading.at();
    line = new Line(reading, 0, unmeasuredDrift);
  }

  private Line lineThrough(Reading early, Reading late) {
    double span = Math.max(late.at() - early.at(), 1);
    double doubt = (early.halfTrip() + late.halfTrip() + 1) / span + MOST_WANDER;
    return doubt < line.doubt()
        ? new Line(late, (late.offset() - early.offset()) / span, doubt)
        : new Line(late, line.rate(), line.doubt());
  }

  /** What their clock shows when ours shows this. The same, until there is a reading. */
  long theirsAt(long ours) {
    return ours + line.offsetAt(ours);
  }

  /** What our clock showed when theirs showed this. */
  public long oursAt(long theirs) {
    Line now = line;
    return theirs - now.offsetAt(theirs - now.through().offset());
  }

  /** The most by which it can be wrong now. */
  Duration error(long now) {
    return Duration.ofNanos(line.errorAt(now));
  }

  /** The most by which it can have been wrong at any time up to {@code now}. */
  synchronized Duration worstError(long now) {
    return Duration.ofNanos(Math.max(worstError, line.errorAt(now)));
  }

  /** For when it has not been used yet. */
  synchronized void forgetErrors() {
    worstError = 0;
  }
}
