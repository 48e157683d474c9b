package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Environment;
import io.refloat.environment.StragglerRule;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Says when to take a shard from a server that is opening it: when that server is a {@link
 * StragglerRule straggler}, stands still, or keeps failing.
 *
 * <p>If most heirs creep, none is a straggler. Either the work is slow everywhere, and must not be
 * begun again, or the few that have finished could do it. One shard, the <em>scout</em>, is moved
 * to find out which.
 *
 * <p>Whatever the reason, the next server first gets all the time that was thrown away before its
 * own counts. So each try is at least twice as long as the last.
 */
final class SlowOpenPolicy {
  private static final int OPEN_FAILURES = 3;

  /** Peers with little to do show nothing of how fast a server can be. Any is faster than this. */
  private static final long LEAST_USUAL_BYTES_PER_SECOND = 3 << 20;

  private final Environment environment;
  private final Timeouts timeouts;
  private final PendingCommands pending;
  private final FailureDetector detector;
  private final Map<ShardId, Failures> failures = new HashMap<>();
  private final Map<ShardId, Long> wastedNanos = new HashMap<>();
  private final Set<IncarnationId> full = new HashSet<>();
  private final Set<IncarnationId> gaveUpOn = new HashSet<>();
  private final Map<IncarnationId, Effort> efforts = new HashMap<>();

  private @Nullable ShardId scout;
  private long scoutLeftNanos;
  private boolean scoutWasQuick;

  private record Failures(int count, long sinceNanos) {}

  /** A server's longest open of late, ended or not, and all that the server did meanwhile. */
  private record Effort(long nanos, long bytes, long atNanos) {
    /** A slow open is remembered for as long again as it took. */
    boolean reaches(long thenNanos) {
      return atNanos + nanos - thenNanos >= 0;
    }

    long bytesPerSecond() {
      return (long) (bytes * 1e9 / Math.max(nanos, 1));
    }
  }

  SlowOpenPolicy(Term term, PendingCommands pending, FailureDetector detector) {
    this.environment = term.environment();
    this.timeouts = term.timeouts();
    this.pending = pending;
    this.detector = detector;
  }

  /** How many servers in a row have failed to open the shard. */
  int abandonedOpens(ShardId shard) {
    Failures known = failures.get(shard);
    return known == null ? 0 : known.count();
  }

  /** The time since the first of those was given it. */
  Duration failingFor(ShardId shard) {
    Failures known = failures.get(shard);
    return known == null ? Duration.ZERO : environment.since(known.sinceNanos());
  }

  /** Whether it had no room when a shard was last taken from it. */
  boolean isFull(IncarnationId server) {
    return full.contains(server);
  }

  /**
   * Whether a shard has been taken from this server in this round of tries, which ends when all
   * such shards are open or every server has failed.
   */
  boolean hasGivenUpOn(IncarnationId server) {
    return gaveUpOn.contains(server);
  }

  /** Whether it has lately been creeping for a long time. */
  boolean creeps(IncarnationId server) {
    Effort effort = efforts.get(server);
    return effort != null
        && effort.reaches(environment.nanos())
        && effort.nanos() > timeouts.giveUp().toNanos()
        && effort.bytesPerSecond() < LEAST_USUAL_BYTES_PER_SECOND;
  }

  /** Whether an open of the shard has been cut short since it last served. */
  boolean wasTakenAway(ShardId shard) {
    return wastedNanos.containsKey(shard);
  }

  /** Notes that the work on an open is thrown away. */
  void takeAway(PendingCommand open) {
    wastedNanos.merge(open.need.shard(), environment.nanos() - open.sinceNanos, Long::sum);
  }

  /** How much of the time that an open has taken may be held against its server. */
  long nanosCounted(PendingCommand open) {
    return environment.nanos() - open.sinceNanos - wastedOn(open);
  }

  /** Takes an open away as its server's failure. */
  void abandon(PendingCommand open) {
    takeAway(open);
    failures.merge(
        open.need.shard(),
        new Failures(1, open.givenNanos),
        (old, _) -> new Failures(old.count() + 1, old.sinceNanos()));
    gaveUpOn.add(open.need.server());
    if (open.foundServerFull) {
      full.add(open.need.server());
    } else {
      full.remove(open.need.server());
    }
  }

  void tryAgain(IncarnationId server) {
    gaveUpOn.remove(server);
  }

  void forget(ShardId shard) {
    failures.remove(shard);
    wastedNanos.remove(shard);
    if (shard.equals(scout)) {
      scout = null;
      scoutWasQuick = environment.since(scoutLeftNanos).compareTo(timeouts.openGrace()) < 0;
    }
    if (failures.isEmpty()) {
      gaveUpOn.clear();
      full.clear();
    }
    if (pending.serversOpening() == 0) {
      scoutWasQuick = false;
      if (failures.isEmpty()) {
        efforts.clear();
      }
    }
  }

  /**
   * Notes an answer to an order. {@code progress} is the whole server's, since an open that waits
   * for its turn stands still through no fault of its own.
   */
  void heard(PendingCommand order, long progress) {
    if (order.need.kind() != PendingCommand.Kind.OPEN) {
      return;
    }
    long now = environment.nanos();
    order.advanceTo(progress, now);
    efforts.merge(
        order.need.server(),
        new Effort(now - order.sinceNanos, order.bytesDone(), now),
        (old, latest) -> old.nanos() > latest.nanos() && old.reaches(now) ? old : latest);
  }

  /** A flush only holds up its own operation, and the detector judges a close. */
  boolean isHopeless(PendingCommand order) {
    if (!detector.canBlameServers()) {
      order.sinceNanos = environment.nanos();
      order.advancedNanos = order.sinceNanos;
      return false;
    }
    if (order.need.kind() != PendingCommand.Kind.OPEN) {
      return false;
    }
    if (order.failures < OPEN_FAILURES && !isOverdue(order)) {
      return leavesCreepingHeir(order);
    }
    if (order.need.shard().equals(scout)) {
      scout = null; // it may be one that no server can open, and so has shown nothing
    }
    return true;
  }

  /** Says yes for the scout, and for all the rest once that has opened quickly. */
  private boolean leavesCreepingHeir(PendingCommand open) {
    long now = environment.nanos();
    long taken = nanosCounted(open);
    long needed = (long) (open.bytesDone() * 1e9 / LEAST_USUAL_BYTES_PER_SECOND);
    Duration patience = timeouts.giveUp().multipliedBy(2);
    if (scout != null
        || !new StragglerRule(patience).isLate(taken, needed)
        || (!scoutWasQuick && pending.serversOpening() >= detector.liveServers())) {
      return false;
    }
    if (!scoutWasQuick) {
      scout = open.need.shard();
      scoutLeftNanos = now;
    }
    return true;
  }

  private long wastedOn(PendingCommand open) {
    return wastedNanos.getOrDefault(open.need.shard(), 0L);
  }

  private boolean isOverdue(PendingCommand open) {
    long taken = nanosCounted(open);
    long still = environment.nanos() - open.advancedNanos - wastedOn(open);
    long grace = (long) (timeouts.openGrace().toNanos() * detector.slowdown());
    var stragglers = new StragglerRule(Duration.ofNanos(grace));
    return still > timeouts.open().toNanos()
        || (stragglers.isLate(taken, 0)
            && detector.liveServers() > 1
            && stragglers.isLate(taken, usualNanos(open)));
  }

  /**
   * The time that the median server has spent on opening, or would need for as much work as this
   * one has done. Storage may be slow for all, so an idle server counts as the quickest of the
   * others. If none has been seen, it counts as needing what this one did to get as far as it has.
   */
  private long usualNanos(PendingCommand open) {
    List<Effort> peers =
        efforts.entrySet().stream()
            .filter(it -> !it.getKey().equals(open.need.server()))
            .map(Map.Entry::getValue)
            .filter(effort -> effort.reaches(open.sinceNanos))
            .toList();
    int idle = Math.max(detector.liveServers() - 1 - peers.size(), 0);
    long quickest =
        peers.stream().mapToLong(Effort::nanos).min().orElse(open.advancedNanos - open.sinceNanos);
    long spent =
        StragglerRule.median(
            LongStream.concat(
                LongStream.generate(() -> quickest).limit(idle),
                peers.stream().mapToLong(Effort::nanos)));
    long speed = StragglerRule.median(peers.stream().mapToLong(Effort::bytesPerSecond));
    double needed = open.bytesDone() * 1e9 / Math.max(speed, LEAST_USUAL_BYTES_PER_SECOND);
    return Math.max(spent, (long) needed);
  }
}
