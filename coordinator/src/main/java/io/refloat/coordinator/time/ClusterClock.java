package io.refloat.coordinator.time;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, as one active coordinator keeps it. Used on the core's thread only.
 *
 * <p>The time runs on the monotonic clock, and wall clocks only steer it. Each machine has one
 * vote, however many nodes it runs, and a majority is one of the machines that were last recorded,
 * not of those that happen to be heard. A new coordinator takes the time over from the servers.
 * Deleting expired cells cannot be undone, and so goes by a second time, which lags: one that most
 * machines agreed on, and still agreed on a while later.
 */
public final class ClusterClock {
  private static final Logger log = LoggerFactory.getLogger(ClusterClock.class);

  /** Follows clocks that drift by up to a millisecond a second, twice the most that NTP slews. */
  private static final long SLEW_DIVISOR = 1_000;

  /** Every offset is from this process's monotonic clock. */
  private record Vote(long offsetMicros, long heardMicros) {}

  private final Environment environment;
  private final String ownHost;
  private final long toleranceMicros;
  private final long settlingMicros;
  private final long recountMicros;
  private final long patienceMicros;
  private final long startedMicros;
  private final Map<Address, Vote> votes = new HashMap<>();

  private final Set<Address> heardFrom = new HashSet<>();

  /** Told a time that came from votes, which says nothing about an earlier coordinator's. */
  private final Set<Address> toldByVotes = new HashSet<>();

  private TimeRecord recorded = TimeRecord.NONE;
  private long recordedMicros;

  /** The most machines that were heard at once since then, while the time was upheld. */
  private int machinesHeard;

  private boolean trustsAnyMachines;
  private boolean saidToBeInDoubt;
  private Source source = Source.GUESS;
  private long offsetMicros;

  /** The most machines that have agreed with the present time. */
  private int backers;

  private long firstHeardMicros;
  private long countedMicros;

  /** Since when most machines have agreed on another time, without a break. */
  private long outvotedSinceMicros;

  private boolean disputed;
  private long candidateMicros;
  private long agreedMicros;

  /** Where the present time came from. */
  private enum Source {
    GUESS,
    EARLIER_COORDINATOR,
    VOTES
  }

  public ClusterClock(Environment environment, Timeouts timeouts, String ownHost) {
    this.environment = environment;
    this.ownHost = ownHost;
    toleranceMicros = micros(timeouts.clockSkew());
    settlingMicros = micros(timeouts.clockSettling());
    recountMicros = micros(timeouts.heartbeat());
    patienceMicros = micros(timeouts.giveUp());
    startedMicros = monotonicMicros();
    countedMicros = startedMicros;
    recordedMicros = startedMicros;
    outvotedSinceMicros = countedMicros;
    offsetMicros = environment.wallMicros() - countedMicros;
  }

  /**
   * Takes up what earlier coordinators recorded.
   *
   * @param trustAnyMachines an operator vouches for the clocks of those that are up
   */
  public void resume(TimeRecord record, boolean trustAnyMachines) {
    recorded = record;
    trustsAnyMachines = trustAnyMachines;
  }

  /**
   * What is due to be recorded. More machines count at once, and fewer only after a while, and only
   * if those that are left agree with the time.
   */
  public Optional<TimeRecord> takeRecord() {
    long now = monotonicMicros();
    if (machinesHeard == 0
        || (machinesHeard <= recorded.machines() && now - recordedMicros < settlingMicros)) {
      return Optional.empty();
    }
    recorded = new TimeRecord(now + offsetMicros, machinesHeard);
    recordedMicros = now;
    machinesHeard = 0;
    return Optional.of(recorded);
  }

  /**
   * Takes in a server's clocks, and returns the time to answer it with.
   *
   * @param known the addresses of all of the cluster's servers, dead or alive
   */
  public ClusterTime heard(Address server, ClockReport report, Supplier<Stream<Address>> known) {
    long now = monotonicMicros();
    if (report.getWallMicros() != 0) {
      firstHeardMicros = heardFrom.isEmpty() ? now : firstHeardMicros;
      boolean first = heardFrom.add(server);
      if (report.getClusterMicros() != 0
          && !toldByVotes.contains(server)
          && mayInherit(now, first)) {
        inherit(report.getClusterMicros() - now);
      }
      votes.put(server, new Vote(offsetOf(report, now), now));
    }
    if (!votes.isEmpty() && (source == Source.GUESS || now - countedMicros >= recountMicros)) {
      count(now, known);
    }
    if (source == Source.VOTES && report.getClusterMicros() == 0) {
      toldByVotes.add(server);
    }
    return ClusterTime.newBuilder()
        .setNowMicros(source == Source.GUESS ? 0 : now + offsetMicros)
        .setAgreedMicros(agreedMicros)
        .setProvisionalMicros(isInDoubt() ? provisionalMicros(now) : 0)
        .build();
  }

  /**
   * Whether a server that has joined must be told the time before it is given shards. If the
   * machines do not come to agree, it is in the end given those that need no more than a
   * provisional one.
   */
  public boolean isAwaitedBy(ClockReport report) {
    return report.getWallMicros() != 0 && report.getClusterMicros() == 0 && !isInDoubt();
  }

  /**
   * Whether the wait for a majority has run out. Until there is one, nothing can be said to expire.
   */
  public boolean isInDoubt() {
    return source == Source.GUESS
        && !heardFrom.isEmpty()
        && monotonicMicros() - firstHeardMicros >= patienceMicros;
  }

  /**
   * The earliest clock that is not known to be behind. A shard's timestamps never go back, so one
   * that was ahead would stay with it.
   */
  private long provisionalMicros(long now) {
    if (!saidToBeInDoubt) {
      saidToBeInDoubt = true;
      log.warn(
          "Too few of the cluster's {} machines agree on the time, so tables with a limit on age"
              + " stay offline. Start more servers, mend wrong clocks, or restart the coordinators"
              + " with --trust-clocks",
          Math.max(recorded.machines(), 2));
    }
    return Stream.concat(
            Stream.of(environment.wallMicros()),
            votes.values().stream().map(vote -> now + vote.offsetMicros()))
        .filter(time -> time >= recorded.micros())
        .min(Long::compare)
        .orElse(recorded.micros() + now - startedMicros);
  }

  /** Not for ever, or the server with the fastest monotonic clock would drag the time along. */
  private boolean mayInherit(long now, boolean firstReport) {
    return source == Source.GUESS
        || (now - startedMicros < settlingMicros
            && (firstReport || source == Source.EARLIER_COORDINATOR));
  }

  /** A report is old by the time that it arrives, so the latest of the servers' times is best. */
  private void inherit(long offset) {
    if (source != Source.EARLIER_COORDINATOR || offset > offsetMicros + toleranceMicros) {
      candidateMicros = 0;
    }
    offsetMicros = source == Source.EARLIER_COORDINATOR ? Math.max(offsetMicros, offset) : offset;
    source = Source.EARLIER_COORDINATOR;
    backers = Integer.MAX_VALUE;
  }

  /** The difference between a server's two clocks does not depend on how long its report took. */
  private long offsetOf(ClockReport report, long now) {
    boolean inStep = Math.abs(now + offsetMicros - report.getClusterMicros()) <= toleranceMicros;
    return report.getWallMicros() - (inStep ? report.getClusterMicros() - offsetMicros : now);
  }

  private void count(long now, Supplier<Stream<Address>> known) {
    boolean afterAGap = now - countedMicros > toleranceMicros;
    long elapsed = Math.min(now - countedMicros, toleranceMicros);
    countedMicros = now;
    Optional<Consensus> found = consensus(now);
    if (found.isEmpty() || afterAGap) {
      outvotedSinceMicros = now;
    }
    if (found.isEmpty()) {
      dispute("The machines' wall clocks disagree, so expired cells are kept until most agree");
      return;
    }
    Consensus most = found.get();
    if (source == Source.GUESS && !isEnough(most, known)) {
      return; // a server that was told this would pass it on to the next coordinator
    }
    long ahead = most.offsetMicros() - offsetMicros;
    if (source != Source.GUESS && Math.abs(ahead) <= toleranceMicros) {
      offsetMicros += Math.clamp(ahead, -elapsed / SLEW_DIVISOR, elapsed / SLEW_DIVISOR);
      backers = Math.max(backers, most.backers());
      uphold(now, most, known);
    } else if (isConvincing(most, now - outvotedSinceMicros, known)) {
      correct(now, most);
    } else {
      dispute(
          "Most wall clocks have jumped by %d s; the cluster's time follows only if they stay there"
              .formatted(ahead / 1_000_000));
    }
  }

  private boolean isConvincing(Consensus most, long forMicros, Supplier<Stream<Address>> known) {
    if (most.backers() <= backers) {
      return forMicros >= settlingMicros && isEnough(most, known);
    }
    // Clocks seem to be behind for as long as their reports are late.
    return isEnough(most, known)
        && (most.offsetMicros() >= offsetMicros - toleranceMicros || forMicros >= toleranceMicros);
  }

  private Optional<Consensus> consensus(long now) {
    votes.values().removeIf(vote -> now - vote.heardMicros() > toleranceMicros);
    Map<String, List<Long>> byHost = new HashMap<>();
    byHost.put(ownHost, new ArrayList<>(List.of(environment.wallMicros() - now)));
    votes.forEach(
        (server, vote) ->
            byHost.computeIfAbsent(server.host(), _ -> new ArrayList<>()).add(vote.offsetMicros()));
    List<Long> ofHosts =
        byHost.values().stream()
            .flatMap(nodes -> Consensus.among(nodes, offsetMicros, toleranceMicros).stream())
            .map(Consensus::offsetMicros)
            .toList();
    return Consensus.among(ofHosts, offsetMicros, toleranceMicros);
  }

  private void uphold(long now, Consensus most, Supplier<Stream<Address>> known) {
    outvotedSinceMicros = now;
    disputed = false;
    machinesHeard = Math.max(machinesHeard, most.voters());
    long time = now + offsetMicros;
    if (time - candidateMicros >= settlingMicros && isEnough(most, known)) {
      agreedMicros = Math.max(agreedMicros, candidateMicros);
      candidateMicros = time;
    }
  }

  /** One machine is believed only if the cluster has no other, even a dead one. */
  private boolean isEnough(Consensus most, Supplier<Stream<Address>> known) {
    return trustsAnyMachines
        || (2 * most.backers() > recorded.machines()
            && (most.backers() > 1 || known.get().allMatch(it -> it.host().equals(ownHost))));
  }

  private void correct(long now, Consensus most) {
    if (source != Source.GUESS) {
      long seconds = (most.offsetMicros() - offsetMicros) / 1_000_000;
      log.warn("The cluster's time moves by {} s, to follow most of its wall clocks", seconds);
    }
    source = Source.VOTES;
    machinesHeard = Math.max(machinesHeard, most.voters());
    offsetMicros = most.offsetMicros();
    backers = most.backers();
    outvotedSinceMicros = now;
    disputed = false;
    candidateMicros = 0;
    agreedMicros = 0;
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
