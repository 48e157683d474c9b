package io.refloat.coordinator.time;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.Environment;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, as one active coordinator keeps it. Used on the core's thread only.
 *
 * <p>The running time is taken over from a server that remembers it, or else goes on from the
 * record. Wall clocks only decide when the time {@linkplain TimeSteps steps}, so a wrong decision
 * here costs true timestamps, but expires nothing. A step needs most of the recorded machines, not
 * of those that happen to be heard.
 */
final class ClusterClock {
  private static final Logger log = LoggerFactory.getLogger(ClusterClock.class);

  /** Follows clocks that drift by up to a millisecond a second, twice the most that NTP slews. */
  private static final long SLEW_DIVISOR = 1_000;

  /** No shutdown is this slow, so those that last longest do not become the majority. */
  private static final Duration MACHINES_ARE_MISSED_FOR = Duration.ofDays(1);

  private final Environment environment;
  private final Timeouts timeouts;
  private final long toleranceMicros;
  private final boolean trustsAnyMachines;
  private final Ballot ballot = new Ballot();
  private final long startedMicros;
  private final long stepsAtStart;

  /** The running time less this process's monotonic clock. */
  private long offsetMicros;

  private TimeSteps steps;
  private boolean inDoubt;
  private int machines;
  private long countedMicros;
  private TimeRecord latest;
  private TimeRecord durable;

  /** Until then it is not known whether the cluster was off, and servers are told nothing. */
  private boolean hasTime;

  // These are on the monotonic clock.
  private long firstServerHeardMicros = Long.MAX_VALUE;
  private long caughtUpMicros = Long.MAX_VALUE;
  private long advancedMicros;
  private long reportsAreFreshMicros = Long.MIN_VALUE;
  private long outvotedSinceMicros;

  /** The most machines that have agreed with the present line. */
  private int backers;

  private boolean disputed;

  /** Deleting cannot be undone, so it goes by a time that most agreed on, and still did later. */
  private long agreedMicros;

  private long candidateMicros;

  /**
   * Takes up what earlier coordinators recorded.
   *
   * @param trustsAnyMachines an operator vouches for the clocks of those that are up
   */
  ClusterClock(
      Environment environment, Timeouts timeouts, TimeRecord record, boolean trustsAnyMachines) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.trustsAnyMachines = trustsAnyMachines;
    toleranceMicros = micros(timeouts.clockSkew());
    startedMicros = monotonicMicros();
    advancedMicros = startedMicros;
    outvotedSinceMicros = startedMicros;
    offsetMicros = record.runningMicros() - startedMicros;
    steps = record.steps();
    stepsAtStart = steps.count();
    inDoubt = record.inDoubt();
    machines = record.machines();
    countedMicros = record.countedMicros();
    latest = record;
    durable = record;
  }

  /**
   * Takes in the latest running time that servers marked in storage, or 0. They may have served a
   * little past that or the record, and the time is given out only once it has passed that too.
   */
  void marked(long runningMicros) {
    long now = monotonicMicros();
    if (!hasTime) {
      offsetMicros = Math.max(offsetMicros, runningMicros - now);
      caughtUpMicros = now + micros(timeouts.clockCatchUp());
    }
  }

  void vote(ClockReading clock, Duration validFor) {
    ballot.cast(clock, validFor);
  }

  /** Takes in the clocks of a server. */
  void heard(String server, String host, String rack, ClockReport report) {
    long now = monotonicMicros();
    firstServerHeardMicros = Math.min(firstServerHeardMicros, now);
    long readMicros = now;
    if (sharesRunningTime(report)) {
      long running = runningMicrosOf(report);
      inherit(running - now, now);
      // By its own copy of the time, the vote does not depend on how long the report took.
      readMicros =
          Math.abs(running - offsetMicros - now) <= toleranceMicros ? running - offsetMicros : now;
    }
    var clock = new ClockReading(server, host, rack, report.getWallMicros(), readMicros * 1_000);
    ballot.cast(clock, timeouts.clockSkew().plusNanos((now - readMicros) * 1_000));
  }

  /** Whether the server has been told the time since its last step. */
  boolean isFollowedBy(ClockReport report) {
    return report.getClusterMicros() != 0 && report.getSteps() == steps.count();
  }

  /**
   * How far a server's running time is ahead, if that is far, and its own wall clock has come as
   * far. Otherwise 0.
   */
  long leadMicros(ClockReport report) {
    long lead = runningMicrosOf(report) - offsetMicros - monotonicMicros();
    boolean isBorneOut = report.getClusterMicros() - report.getWallMicros() <= toleranceMicros;
    return hasTime && sharesRunningTime(report) && isBorneOut && lead > toleranceMicros ? lead : 0;
  }

  /** This process's monotonic clock has stood still for so long. */
  void catchUp(long micros) {
    log.warn("Every server's time is {} s ahead, so this machine was stopped", micros / 1_000_000);
    offsetMicros += micros;
  }

  /** Whether more votes are needed soon. */
  boolean isUnsettled() {
    return !hasTime || inDoubt;
  }

  /** No server follows a former line any more. */
  void completeSteps() {
    if (hasTime) {
      steps = steps.completedAt(monotonicMicros() + offsetMicros);
    }
  }

  /** Counts the votes, and returns what is due to be recorded. */
  Optional<TimeRecord> advance(Stakes stakes) {
    long now = monotonicMicros();
    long elapsed = now - advancedMicros;
    advancedMicros = now;
    if (elapsed > micros(timeouts.late())) {
      // Clocks seem to be behind by as long as their reports have waited for this process.
      reportsAreFreshMicros = now + micros(timeouts.late());
      outvotedSinceMicros = now;
    }
    ballot.forgetStale(environment.nanos());
    machines = Math.max(machines, ballot.machines());
    Optional<Consensus> most = ballot.consensus(presentOffsetMicros(), toleranceMicros);
    if (hasTime) {
      steer(now, Math.min(elapsed, toleranceMicros), most, stakes);
    } else if (now >= firstServerHeardMicros) {
      start(now, most.filter(it -> isEnough(it) && now >= reportsAreFreshMicros));
    }
    if (steps.count() != latest.steps().count()) {
      steps = steps.shortenedAt(now + offsetMicros, stakes.ages());
    }
    return hasTime ? recordIfDue(now) : Optional.empty();
  }

  void becameDurable(TimeRecord record) {
    durable = record;
  }

  /** The time to tell a server at once. It is empty while a step is not durable. */
  ClusterTime time() {
    return timeBy(durable);
  }

  /** The time to tell a server in a reply that waits until all records so far are durable. */
  ClusterTime timeOnceDurable() {
    return timeBy(latest);
  }

  private ClusterTime timeBy(TimeRecord record) {
    if (!hasTime || record.steps().count() != steps.count()) {
      return ClusterTime.getDefaultInstance();
    }
    return ClusterTime.newBuilder()
        .setNowMicros(monotonicMicros() + presentOffsetMicros())
        .setAgreedMicros(agreedMicros)
        .setSteps(TimeWire.encode(record.steps()))
        .setRecordedRunningMicros(record.runningMicros())
        .build();
  }

  /** A server that has missed a step still has it, unless that was a cold start. */
  private boolean sharesRunningTime(ClockReport report) {
    return report.getClusterMicros() != 0
        && TimeSteps.coldStartsIn(report.getSteps()) == steps.coldStarts();
  }

  private static long runningMicrosOf(ClockReport report) {
    return report.getClusterMicros() - report.getShiftMicros();
  }

  /**
   * A report is old when it arrives, so the latest of the servers' times is best. But not for ever,
   * or the server with the fastest monotonic clock would drag the time along.
   */
  private void inherit(long offset, long now) {
    if (!hasTime
        || (steps.count() == stepsAtStart
            && now - startedMicros < micros(timeouts.clockSettling()))) {
      offsetMicros = Math.max(offsetMicros, offset);
      backers = Integer.MAX_VALUE;
      hasTime = true;
    }
  }

  /** Nobody remembers the time. Waits for most machines to agree on one, but not for long. */
  private void start(long now, Optional<Consensus> most) {
    boolean isFirst = latest.runningMicros() == 0;
    if ((most.isEmpty() && now - firstServerHeardMicros < micros(timeouts.giveUp()))
        || (!isFirst && now < caughtUpMicros)) {
      return;
    }
    if (isFirst) {
      // A shard's timestamps never go back, so a guess that was ahead would stay with it.
      offsetMicros = most.map(Consensus::offsetMicros).orElseGet(ballot::earliestOffsetMicros);
    }
    hasTime = true;
    steps = steps.afterColdStart();
    Optional<Consensus> believed = most.filter(it -> aheadMicros(it) >= -toleranceMicros);
    step(now, believed.map(it -> Math.max(aheadMicros(it), 0)).orElse(0L));
    backers = believed.map(Consensus::backers).orElse(0);
    inDoubt = believed.isEmpty();
    if (inDoubt) {
      log.warn(
          "Too few of the cluster's {} machines agree on a time that it could be, so it goes on"
              + " from the last that was recorded. Timestamps may be behind until they do",
          machines);
    }
  }

  private void steer(long now, long elapsed, Optional<Consensus> found, Stakes stakes) {
    if (found.isEmpty()) {
      outvotedSinceMicros = now;
      dispute("The machines' wall clocks disagree, so expired cells are kept until most agree");
      return;
    }
    Consensus most = found.get();
    long ahead = aheadMicros(most);
    if (Math.abs(ahead) <= toleranceMicros) {
      offsetMicros += Math.clamp(ahead, -elapsed / SLEW_DIVISOR, elapsed / SLEW_DIVISOR);
      uphold(now, most);
    } else if (!isEnough(most)) {
      outvotedSinceMicros = now;
    } else if (isConvincing(now, most, stakes.isUnused())
        && (ahead > 0 || !stakes.forbidStepBack())) {
      step(now, ahead);
      backers = most.backers();
      inDoubt = false;
    } else {
      dispute(
          "Most wall clocks are %d s ahead of the cluster's time, which follows only if they stay"
              .formatted(ahead / 1_000_000));
    }
  }

  /** A time that most machines have never backed is given up without the usual wait. */
  private boolean isConvincing(long now, Consensus most, boolean isUnused) {
    long outvotedFor = now - outvotedSinceMicros;
    if (outvotedFor >= micros(timeouts.clockSettling())) {
      return true;
    }
    boolean wasAGuess = isUnused && most.backers() > backers;
    return aheadMicros(most) > 0
        ? (inDoubt || wasAGuess) && now >= reportsAreFreshMicros
        : wasAGuess && outvotedFor >= toleranceMicros;
  }

  private void uphold(long now, Consensus most) {
    outvotedSinceMicros = now;
    disputed = false;
    backers = Math.max(backers, most.backers());
    if (now + offsetMicros - countedMicros >= micros(MACHINES_ARE_MISSED_FOR)) {
      machines = ballot.machines();
    }
    if (isEnough(most)) {
      inDoubt = false;
      long time = now + presentOffsetMicros();
      if (time - candidateMicros >= micros(timeouts.clockSettling())) {
        agreedMicros = candidateMicros;
        candidateMicros = time;
      }
    }
  }

  private void step(long now, long byMicros) {
    if (Math.abs(byMicros) > toleranceMicros) {
      log.info(
          "The cluster's time steps by {} s, to most of its wall clocks", byMicros / 1_000_000);
    }
    steps = steps.after(byMicros);
    outvotedSinceMicros = now;
    disputed = false;
    candidateMicros = 0;
    agreedMicros = 0;
  }

  private Optional<TimeRecord> recordIfDue(long now) {
    long running = now + offsetMicros;
    countedMicros = ballot.machines() == machines ? running : countedMicros;
    if (steps.equals(latest.steps())
        && running - latest.runningMicros() < micros(timeouts.clockRecording())) {
      return Optional.empty();
    }
    latest = new TimeRecord(running, steps, inDoubt, machines, countedMicros);
    return Optional.of(latest);
  }

  private boolean isEnough(Consensus most) {
    return trustsAnyMachines || 2 * most.backers() > machines;
  }

  private long aheadMicros(Consensus most) {
    return most.offsetMicros() - presentOffsetMicros();
  }

  private long presentOffsetMicros() {
    return offsetMicros + steps.shiftMicros();
  }

  private void dispute(String why) {
    if (!disputed) {
      log.warn("{}", why);
    }
    disputed = true;
  }

  private long monotonicMicros() {
    return Math.floorDiv(environment.nanos(), 1_000);
  }

  private static long micros(Duration duration) {
    return duration.toNanos() / 1_000;
  }
}
