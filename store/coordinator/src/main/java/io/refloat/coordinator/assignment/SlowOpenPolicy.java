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
  private final ShardTasks tasks;
  private final Set<IncarnationId> full = new HashSet<>();
  private final Set<IncarnationId> gaveUpOn = new HashSet<>();
  private final Map<IncarnationId, Effort> efforts = new HashMap<>();

  private @Nullable ShardId scout;
  private long scoutLeftNanos;
  private boolean scoutWasQuick;

  /** How many shards some server has failed to open since they last served. */
  private int failing;

  /** A server's longest open of late, ended or not, and all that the server did meanwhile. */
  private record Effort(long nanos, long bytes, long atNanos, boolean hasEnded) {
    /** A slow open is remembered for as long again as it took. */
    boolean reaches(long thenNanos) {
      return atNanos + nanos - thenNanos >= 0;
    }

    long bytesPerSecond() {
      return (long) (bytes * 1e9 / Math.max(nanos, 1));
    }
  }

  SlowOpenPolicy(Term term, ShardTasks tasks, PendingCommands pending, FailureDetector detector) {
    this.tasks = tasks;
    this.environment = term.environment();
    this.timeouts = term.timeouts();
    this.pending = pending;
    this.detector = detector;
  }

  /** How many servers in a row have failed to open the shard. */
  int abandonedOpens(ShardId shard) {
    return tasks.peek(shard).failedOpens;
  }

  /** The time since the first of those was given it. */
  Duration failingFor(ShardId shard) {
    ShardTasks.Task task = tasks.peek(shard);
    return task.failedOpens == 0 ? Duration.ZERO : environment.since(task.failingSinceNanos);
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
    return tasks.peek(shard).wasTakenAway;
  }

  /** Notes that the work on an open is thrown away. */
  void takeAway(PendingCommand open) {
    open.task.wasTakenAway = true;
    open.task.wastedNanos += environment.nanos() - open.sinceNanos;
  }

  /** How much of the time that an open has taken may be held against its server. */
  long nanosCounted(PendingCommand open) {
    return environment.nanos() - open.sinceNanos - open.task.wastedNanos;
  }

  /** Takes an open away as its server's failure. */
  void abandon(PendingCommand open) {
    takeAway(open);
    if (open.task.failedOpens++ == 0) {
      open.task.failingSinceNanos = open.givenNanos;
      failing++;
    }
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
    ShardTasks.Task task = tasks.peek(shard);
    failing -= task.failedOpens > 0 ? 1 : 0;
    task.failedOpens = 0;
    task.wasTakenAway = false;
    task.wastedNanos = 0;
    if (shard.equals(scout)) {
      scout = null;
      scoutWasQuick = environment.since(scoutLeftNanos).compareTo(timeouts.openGrace()) < 0;
    }
    if (failing == 0) {
      gaveUpOn.clear();
      full.clear();
    }
    if (pending.serversOpening() == 0) {
      scoutWasQuick = false;
      if (failing == 0) {
        efforts.clear();
      }
    }
  }

  /**
   * Notes an answer to an order. {@code progress} is the whole server's, since an open that waits
   * for its turn stands still through no fault of its own.
   */
  void heard(PendingCommand order, long progress, boolean isDone) {
    if (order.need.kind() != PendingCommand.Kind.OPEN) {
      return;
    }
    long now = environment.nanos();
    order.advanceTo(progress, now);
    efforts.merge(
        order.need.server(),
        new Effort(now - order.sinceNanos, order.bytesDone(), now, isDone),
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

  private boolean isOverdue(PendingCommand open) {
    long taken = nanosCounted(open);
    long still = environment.nanos() - open.advancedNanos - open.task.wastedNanos;
    long grace = (long) (timeouts.openGrace().toNanos() * detector.slowdown());
    var stragglers = new StragglerRule(Duration.ofNanos(grace));
    return still > timeouts.open().toNanos()
        || (stragglers.isLate(taken, 0)
            && detector.liveServers() > 1
            && stragglers.isLate(taken, usualNanos(open)));
  }

  /**
   * The time that the median server has spent on opening, or would need for as much work as this
   * one has done. Storage may be slow for all, so a server that is idle or has only just begun
   * counts as the quickest that has ended an open. If none has, it counts as needing at least what
   * this one did to get as far as it has.
   */
  private long usualNanos(PendingCommand open) {
    List<Effort> peers =
        efforts.entrySet().stream()
            .filter(it -> !it.getKey().equals(open.need.server()))
            .map(Map.Entry::getValue)
            .filter(effort -> effort.reaches(open.sinceNanos))
            .toList();
    int idle = Math.max(detector.liveServers() - 1 - peers.size(), 0);
    long leastSoFar = peers.stream().mapToLong(Effort::nanos).min().orElse(0);
    long quickest =
        peers.stream()
            .filter(Effort::hasEnded)
            .mapToLong(Effort::nanos)
            .min()
            .orElse(Math.max(leastSoFar, open.advancedNanos - open.sinceNanos));
    long spent =
        StragglerRule.median(
            LongStream.concat(
                LongStream.generate(() -> quickest).limit(idle),
                peers.stream().mapToLong(effort -> Math.max(effort.nanos(), quickest))));
    long speed = StragglerRule.median(peers.stream().mapToLong(Effort::bytesPerSecond));
    double needed = open.bytesDone() * 1e9 / Math.max(speed, LEAST_USUAL_BYTES_PER_SECOND);
    return Math.max(spent, (long) needed);
  }
}
