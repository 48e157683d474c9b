package io.refloat.coordinator.time;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.Environment;
import io.refloat.environment.Gaps;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, as one active coordinator keeps it. Used on the core's thread only.
 *
 * <p>The running time is taken over from a server that remembers it, or else goes on from the
 * record. No process counts time that it did not see pass, so a copy can be behind but not far
 * ahead, and the latest is the right one. After a gap in its own clock this one is in the place of
 * a new coordinator: it needs the time from a server, or makes a cold start.
 *
 * <p>A time that is not {@linkplain Holders backed} is confirmed to nobody, and given to nobody who
 * has none. If that lasts, there is a cold start too, though the time runs on through it.
 *
 * <p>Wall clocks only decide when the time {@linkplain TimeSteps steps}, so a wrong decision here
 * costs true timestamps, but expires nothing. A step needs most of the recorded machines, not of
 * those that happen to be heard.
 */
final class ClusterClock {
  private static final Logger log = LoggerFactory.getLogger(ClusterClock.class);

  /** Follows clocks that drift by up to a millisecond a second, twice the most that NTP slews. */
  private static final long SLEW_DIVISOR = 1_000;

  /** No shutdown is this slow, so those that last longest do not become the majority. */
  private static final Duration MACHINES_ARE_MISSED_FOR = Duration.ofDays(1);

  /** A server that is ahead by no more than this has merely drifted. */
  private static final long USUAL_LEAD_MICROS = 20_000;

  /** A machine whose running time was a little ahead, as an offset. */
  private record Lead(String machine, long offsetMicros) {}

  /** A later time that a server has shown, with its gap or from before a cold start. */
  private record Claim(long offsetMicros, long coldStarts, long heardMicros) {}

  /** A server that has been heard without the time since then, and its wall clock as an offset. */
  private record Newcomer(long sinceMicros, long wallOffsetMicros) {
    /** If that clock has run on while this one stood still, the wait begins again. */
    Newcomer or(Newcomer later, long toleranceMicros) {
      return later.wallOffsetMicros - wallOffsetMicros > toleranceMicros ? later : this;
    }
  }

  /** How far it is to the next cold start. */
  private enum Marks {
    OPEN,
    TO_BE_READ,
    READ
  }

  private final Environment environment;
  private final Timeouts timeouts;
  private final long toleranceMicros;
  private final boolean trustsAnyMachines;
  private final Ballot ballot = new Ballot();
  private final String machine;
  private final Holders holders;
  private final Gaps looks;

  private final Map<String, Newcomer> newcomers = new HashMap<>();

  /** Newcomers that have not yet shown this time. A slow answer may have set theirs behind. */
  private final Set<String> mayLag = new HashSet<>();

  /** The running time less this process's monotonic clock. */
  private long offsetMicros;

  /** What the monotonic clock has gained while this process did not run, and is not made up. */
  private long unwatchedMicros;

  private @Nullable Lead lastLead;
  private TimeSteps steps;
  private boolean inDoubt;
  private int machines;
  private long countedMicros;
  private Set<String> replaced = Set.of();
  private TimeRecord latest;
  private TimeRecord durable;

  /** Until then it is not known whether the cluster was off, and servers are told nothing. */
  private boolean hasTime;

  private boolean everHadTime;
  private boolean wantsMarks;
  private Marks marks = Marks.OPEN;
  private @Nullable Claim claim;

  /** A time that is behind would do harm: a table has a limit on age, or most clocks are ahead. */
  private boolean needsBacking;

  /** The latest record or mark that a server may be going by. */
  private long reliedOnMicros;

  // These are on the monotonic clock.
  private long firstServerHeardMicros = Long.MAX_VALUE;
  private long caughtUpMicros = Long.MAX_VALUE;
  private long lookedMicros;
  private long backedMicros;
  private long gapEndedMicros;
  private long mayBeBehindUntilMicros = Long.MIN_VALUE;
  private long joinsWaitUntilMicros = Long.MIN_VALUE;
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
   * @param machine its own
   * @param earlier the machines that have had servers
   * @param trustsAnyMachines an operator vouches for the clocks of those that are up
   */
  ClusterClock(
      Environment environment,
      Timeouts timeouts,
      TimeRecord record,
      String machine,
      Collection<String> earlier,
      boolean trustsAnyMachines) {
    this.machine = machine;
    holders = new Holders(machine, earlier, timeouts);
    looks = new Gaps(timeouts);
    needsBacking = true;
    reliedOnMicros = record.runningMicros();
    this.environment = environment;
    this.timeouts = timeouts;
    this.trustsAnyMachines = trustsAnyMachines;
    toleranceMicros = micros(timeouts.clockSkew());
    long startedMicros = Math.floorDiv(environment.nanos(), 1_000);
    lookedMicros = startedMicros;
    advancedMicros = startedMicros;
    outvotedSinceMicros = startedMicros;
    offsetMicros = record.runningMicros() - startedMicros;
    steps = record.steps();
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
      catchUp(runningMicros - now);
      caughtUpMicros = now + micros(timeouts.clockCatchUp());
    } else if (runningMicros - now > offsetMicros) {
      if (runningMicros - now - offsetMicros > toleranceMicros) {
        // Time has passed since that mark too. Servers that still know it may speak first.
        inDoubt = true;
        reportsAreFreshMicros = now + micros(timeouts.late());
      }
      catchUp(runningMicros - now);
      mayBeBehindUntilMicros = Math.max(mayBeBehindUntilMicros, now + micros(timeouts.giveUp()));
      joinsWaitUntilMicros = now + micros(timeouts.clockCatchUp());
    }
  }

  private void beginColdStart() {
    marks = marks == Marks.OPEN ? Marks.TO_BE_READ : marks;
  }

  boolean wantsLastMarks() {
    return marks == Marks.TO_BE_READ;
  }

  /** Takes in the last mark that counts, or 0. */
  void lastMarksRead(long runningMicros) {
    long now = monotonicMicros();
    if (runningMicros - now > offsetMicros) {
      marked(runningMicros);
    }
    reliedOnMicros = Math.max(reliedOnMicros, runningMicros);
    marks = Marks.READ;
  }

  /** What was heard from it may be from before a suspension of this machine. */
  void serverLeft() {
    holders.awaitNewWord();
  }

  long coldStarts() {
    return steps.coldStarts();
  }

  void vote(ClockReading clock, Duration validFor) {
    ballot.cast(clock, validFor);
  }

  /** Takes in the machines that others may have replaced for good. */
  void replaced(Set<String> these) {
    replaced = these;
  }

  /** Takes in the clocks of a server. */
  void heard(String server, String host, String rack, ClockReport report) {
    long now = monotonicMicros();
    boolean knowsTime = sharesRunningTime(report) && report.getUnwatchedMicros() <= toleranceMicros;
    if (!knowsTime) {
      firstServerHeardMicros = Math.min(firstServerHeardMicros, now);
    }
    long readMicros = now;
    noteClaim(report, now);
    if (!sharesRunningTime(report)) {
      mayLag.add(server);
      newcomers.merge(
          server,
          new Newcomer(now, report.getWallMicros() - now),
          (first, later) -> first.or(later, toleranceMicros));
    } else {
      String from = TimeWire.machine(host, rack);
      newcomers.remove(server);
      // A server of the version before does not say when.
      long madeAfter = report.getMadeAfterMicros() == 0 ? now : report.getMadeAfterMicros();
      holders.heard(from, !knowsTime, madeAfter, now);
      long running = runningMicrosOf(report);
      if (hasTime) {
        follow(new Lead(from, running - now), now, isBeliedByItsWallClock(report, now));
        if (report.getRefusedAtMicros() != 0) {
          giveWay(from, report, now);
        }
      } else {
        catchUp(running - now);
        // A report that waited for this process says nothing about the gap.
        boolean isSettled =
            unwatchedMicros <= toleranceMicros || now - gapEndedMicros > toleranceMicros;
        if (knowsTime && isSettled) {
          takeOver(now);
        }
      }
      if (now + offsetMicros - running <= micros(timeouts.lag())) {
        mayLag.remove(server);
      }
      // By its own copy of the time, the vote does not depend on how long the report took.
      readMicros =
          Math.abs(running - offsetMicros - now) <= toleranceMicros ? running - offsetMicros : now;
    }
    var clock = new ClockReading(server, host, rack, report.getWallMicros(), readMicros * 1_000);
    ballot.cast(clock, timeouts.clockSkew().plusNanos((now - readMicros) * 1_000));
  }

  /**
   * Whether a server that has just been heard may be told the time. One that has none would then be
   * a witness to it. It waits a little, for this machine may have just woken from a suspension, and
   * what it heard before that still seems recent.
   */
  boolean tells(String server, String host, String rack) {
    long now = monotonicMicros();
    Newcomer newcomer = newcomers.get(server);
    if (newcomer == null || !hasTime) {
      return hasTime;
    }
    boolean hasWaited =
        holders.areNone() || now - newcomer.sinceMicros() >= micros(timeouts.late());
    if (marks != Marks.OPEN || (needsBacking && !(hasWaited && holders.backTheTime(now)))) {
      return false;
    }
    holders.heard(TimeWire.machine(host, rack), false, now, now);
    return true;
  }

  /** Whether cells may be stamped by this time on the coordinator's word alone. */
  boolean vouches() {
    long now = monotonicMicros();
    return seemsBacked(now) && (holders.backTheTime(now) || !needsBacking);
  }

  private boolean seemsBacked(long now) {
    return hasTime && marks == Marks.OPEN && (holders.seemToBackTheTime(now) || !needsBacking);
  }

  /** Whether the server has been told the time since its last step, and may go by it. */
  boolean isFollowedBy(ClockReport report) {
    return report.getClusterMicros() != 0
        && report.getSteps() == steps.count()
        && monotonicMicros() >= joinsWaitUntilMicros;
  }

  /** This process's copy of the time, as a witness gives it to a server on that machine. */
  ClockReport report(String asker) {
    long now = monotonicMicros();
    boolean answers = unwatchedMicros > toleranceMicros ? mayBearOutAGap(asker) : vouches();
    return ClockReport.newBuilder()
        .setClusterMicros(
            answers && everHadTime && now >= joinsWaitUntilMicros ? now + presentOffsetMicros() : 0)
        .setSteps(steps.count())
        .setShiftMicros(steps.shiftMicros())
        .setUnwatchedMicros(unwatchedMicros)
        .build();
  }

  boolean mayBeOutvotedBy(String server) {
    return !mayLag.contains(server);
  }

  /**
   * Returns what takes in the answers of two other machines, which are asked for their time after
   * this call. If both are a little behind, this one goes back, as a server would. If they are far
   * behind, they were suspended. A lead of less than a heartbeat is left to their refusals.
   */
  Consumer<List<ClockReport>> awaitWitnesses() {
    long sent = monotonicMicros();
    long offsetThen = offsetMicros;
    return reports -> {
      long now = monotonicMicros();
      long shown =
          reports.stream()
              .mapToLong(it -> runningMicrosOf(it) + it.getUnwatchedMicros())
              .max()
              .orElseThrow();
      long lead = sent + Math.min(offsetThen, offsetMicros) - shown;
      if (hasTime
          && reports.stream().allMatch(this::sharesRunningTime)
          && lead > micros(timeouts.heartbeat())
          && lead <= toleranceMicros) {
        goBack(lead, now);
      }
    };
  }

  /** A leap of its own machine's clock looks like a pause, to all but other machines. */
  private boolean mayBearOutAGap(String asker) {
    long offset = presentOffsetMicros() + unwatchedMicros;
    return !asker.equals(machine)
        || machines <= 1
        || ballot.isSeconded(machine, offset, toleranceMicros / 2, gapEndedMicros);
  }

  boolean hasTime() {
    return hasTime;
  }

  /** True once after each gap, for servers may have marked the time meanwhile. */
  boolean beginsToAwaitMarks() {
    boolean wanted = wantsMarks;
    wantsMarks = false;
    return wanted;
  }

  /** Whether more votes are needed soon. */
  boolean isUnsettled() {
    return !hasTime || inDoubt || marks != Marks.OPEN;
  }

  /** No server follows a former line any more. */
  void completeSteps() {
    long now = monotonicMicros();
    if (hasTime) {
      steps = steps.completedAt(now + offsetMicros);
    }
  }

  /**
   * Counts the votes, and returns what is due to be recorded.
   *
   * @param isAnySilent some server has been neither heard lately nor evicted
   */
  Optional<TimeRecord> advance(Stakes stakes, boolean isAnySilent) {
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
    boolean seemsBehind =
        hasTime && most.filter(it -> aheadMicros(it) > toleranceMicros).isPresent();
    needsBacking = seemsBehind || !stakes.ages().isEmpty();
    if (hasTime) {
      startAnewUnlessBacked(now, isAnySilent);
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
    long now = monotonicMicros();
    if (!hasTime || record.steps().count() != steps.count()) {
      return ClusterTime.getDefaultInstance();
    }
    reliedOnMicros = Math.max(reliedOnMicros, seemsBacked(now) ? record.runningMicros() : 0);
    return ClusterTime.newBuilder()
        .setMonotonicMicros(now)
        .setOnlyMachine(machines <= 1)
        .setNowMicros(now + presentOffsetMicros())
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

  /** Whether its wall clock shows this process's time, and not the one that it reports. */
  private boolean isBeliedByItsWallClock(ClockReport report, long now) {
    long wall = report.getWallMicros();
    return Math.abs(wall - now - presentOffsetMicros()) <= toleranceMicros
        && report.getClusterMicros() - wall > 2 * toleranceMicros;
  }

  private void takeOver(long now) {
    Duration wary = everHadTime ? timeouts.giveUp() : timeouts.clockSettling();
    mayBeBehindUntilMicros = Math.max(mayBeBehindUntilMicros, now + micros(wary));
    backers = everHadTime ? backers : Integer.MAX_VALUE;
    backedMicros = now;
    gainTime();
  }

  private void gainTime() {
    hasTime = true;
    everHadTime = true;
    unwatchedMicros = 0;
  }

  /**
   * A server that is far ahead shows that this process has missed some time. A report is old when
   * it arrives, so for a while after that any lead counts. Otherwise it takes two machines, or the
   * fastest monotonic clock would drag the time along.
   */
  private void follow(Lead lead, long now, boolean isBelied) {
    long by = lead.offsetMicros() - offsetMicros;
    if (by > toleranceMicros && !isBelied) {
      log.info("A server's running time is {} s ahead, so this one catches up", by / 1_000_000);
      mayBeBehindUntilMicros = Math.max(mayBeBehindUntilMicros, now + micros(timeouts.giveUp()));
    }
    if (now < mayBeBehindUntilMicros && !isBelied) {
      catchUp(lead.offsetMicros());
    } else if (by > USUAL_LEAD_MICROS) {
      Lead other = lastLead;
      if (other != null && !other.machine().equals(lead.machine())) {
        catchUp(Math.min(lead.offsetMicros(), other.offsetMicros()));
      }
      lastLead = lead;
    }
  }

  /**
   * Goes back if most machines have refused its time as ahead. That their reports look behind would
   * prove nothing, for those may have waited in a queue.
   */
  private void giveWay(String from, ClockReport report, long now) {
    long most = report.getRefusedAboveMicros() - report.getRefusedAtMicros();
    OptionalLong agreed = holders.refused(from, most, report.getRefusedAtMicros(), now);
    if (agreed.isPresent() && agreed.getAsLong() < offsetMicros) {
      goBack(offsetMicros - agreed.getAsLong(), now);
    }
  }

  private void goBack(long byMicros, long now) {
    log.debug("Other machines are {} ms behind, and are followed", byMicros / 1_000);
    offsetMicros -= byMicros;
    mayBeBehindUntilMicros = Math.min(mayBeBehindUntilMicros, now);
    lastLead = null;
  }

  private void catchUp(long offset) {
    long by = Math.max(offset - offsetMicros, 0);
    if (by > toleranceMicros) {
      holders.forgetRefusals(lookedMicros);
    }
    offsetMicros += by;
    unwatchedMicros = Math.max(unwatchedMicros - by, 0);
  }

  private void noteClaim(ClockReport report, long now) {
    long shift = sharesRunningTime(report) ? steps.shiftMicros() : report.getShiftMicros();
    long offset = runningMicrosOf(report) + shift + report.getUnwatchedMicros() - now;
    if (hasTime && offset - presentOffsetMicros() > toleranceMicros) {
      claim = new Claim(offset, TimeSteps.coldStartsIn(report.getSteps()), now);
    }
  }

  /**
   * A cold start takes away the say of servers that are merely cut off from this coordinator. So it
   * waits until they are evicted, or it would have given way to a standby.
   */
  private void startAnewUnlessBacked(long now, boolean isAnySilent) {
    Duration patience = isAnySilent ? timeouts.giveUp().multipliedBy(2) : timeouts.clockCatchUp();
    if (holders.seemToBackTheTime(now) || !needsBacking) {
      backedMicros = now;
    } else if (now - backedMicros >= micros(patience)) {
      beginColdStart();
    }
    if (mayStartCold(now)) {
      log.info("The time runs on through a cold start, since a silent server may know a later one");
      startCold();
    }
  }

  /** Whether no server can have hidden a cell by a later running time, or ever will. */
  private boolean mayStartCold(long now) {
    return marks == Marks.READ
        && now + offsetMicros >= reliedOnMicros + micros(timeouts.clockCatchUp());
  }

  private void startCold() {
    steps = steps.afterColdStart();
    holders.forget();
    marks = Marks.OPEN;
  }

  /** Nobody remembers the time. Waits for most machines to agree on one, but not for long. */
  private void start(long now, Optional<Consensus> most) {
    boolean isFirst = latest.runningMicros() == 0;
    if ((most.isEmpty() && now - firstServerHeardMicros < micros(timeouts.giveUp()))
        || (!isFirst && now < caughtUpMicros)) {
      return;
    }
    if (!isFirst && !mayStartCold(now)) {
      beginColdStart();
      return;
    }
    if (isFirst) {
      // A shard's timestamps never go back, so a guess that was ahead would stay with it.
      offsetMicros = most.map(Consensus::offsetMicros).orElseGet(ballot::earliestOffsetMicros);
    }
    gainTime();
    startCold();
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
      if (ahead > 0 && mayBeCaughtUpWith(now, most)) {
        beginColdStart();
        return;
      }
      step(now, ahead);
      backers = most.backers();
      inDoubt = false;
    } else {
      dispute(
          "Most wall clocks are %d s ahead of the cluster's time, which follows only if they stay"
              .formatted(ahead / 1_000_000));
    }
  }

  /** Whether a server may yet add to the running time what a step would add to the shift. */
  private boolean mayBeCaughtUpWith(long now, Consensus most) {
    return !holders.seemToBackTheTime(now)
        || claimOf(now, most).filter(it -> it.coldStarts() == steps.coldStarts()).isPresent();
  }

  /** A monotonic clock that shows the same proves that those wall clocks have not just jumped. */
  private Optional<Claim> claimOf(long now, Consensus most) {
    return Optional.ofNullable(claim)
        .filter(it -> most.backers() > 1 && now - it.heardMicros() <= micros(timeouts.lastResort()))
        .filter(it -> Math.abs(it.offsetMicros() - most.offsetMicros()) <= toleranceMicros / 2);
  }

  /** A time that most machines have never backed is given up without the usual wait. */
  private boolean isConvincing(long now, Consensus most, boolean isUnused) {
    long outvotedFor = now - outvotedSinceMicros;
    if (outvotedFor >= micros(timeouts.clockSettling())
        || (outvotedFor >= toleranceMicros
            && aheadMicros(most) > 0
            && claimOf(now, most).isPresent())) {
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
    claim = null;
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

  /** Never a minority. Half will do if the other half were replaced, and are switched off. */
  private boolean isEnough(Consensus most) {
    int agreeing = most.backers();
    return trustsAnyMachines
        || 2 * agreeing > machines
        || (2 * agreeing == machines && agreeing > 1 && ballot.unheardAmong(replaced) >= agreeing);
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

  /**
   * Leaves a {@linkplain Gaps gap} since the last look out of the running time, for it may be a
   * leap of the clock. If it was a pause, the servers have the time, and until then none is given
   * out. So read the offset and {@code hasTime} after this, not before.
   */
  private long monotonicMicros() {
    long now = Math.floorDiv(environment.nanos(), 1_000);
    long gap = now - lookedMicros;
    if (looks.isGap(gap, machines >= 3)) {
      offsetMicros -= gap;
      unwatchedMicros += gap;
      if (hasTime) {
        hasTime = false;
        firstServerHeardMicros = Long.MAX_VALUE;
      }
      // Servers may have served during any gap, so marks that were read before it are too old.
      wantsMarks = true;
      caughtUpMicros = Long.MAX_VALUE;
      gapEndedMicros = now;
      lastLead = null;
      claim = null;
      holders.lostTime();
      newcomers.clear();
    }
    lookedMicros = now;
    return now;
  }

  private static long micros(Duration duration) {
    return duration.toNanos() / 1_000;
  }
}
