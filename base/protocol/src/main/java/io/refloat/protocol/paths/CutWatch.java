package io.refloat.protocol.paths;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Finds the moment at which packets pass to a silent peer again. Nothing tells TCP, whose waits
 * between retransmissions have been doubling, so it would make a cut last up to twice as long.
 *
 * <p>It makes bare connections, which the peer's kernel accepts however busy or paused the process
 * is. So such a peer costs one of them, and is never asked for a handshake.
 *
 * <p>All of a process's paths to one peer share a watch, since a cut parts machines. Thread-safe.
 */
final class CutWatch {
  /** A long cut's end may be noticed this part of its length late. */
  private static final int PRECISION = 16;

  /** Its lock also guards the members of each. */
  private static final Map<Key, CutWatch> RUNNING = new HashMap<>();

  private record Key(Environment environment, Address peer) {}

  private static final class Member {
    final BooleanSupplier isSilent;
    final Runnable onEnd;
    final long sinceNanos;
    boolean wasCut;

    Member(BooleanSupplier isSilent, Runnable onEnd, long sinceNanos) {
      this.isSilent = isSilent;
      this.onEnd = onEnd;
      this.sinceNanos = sinceNanos;
    }
  }

  private final PeerPaths paths;
  private final Key key;

  /** Oldest first. */
  private final List<Member> members = new ArrayList<>();

  private CutWatch(PeerPaths paths, Key key) {
    this.paths = paths;
    this.key = key;
  }

  /**
   * Runs {@code onEnd} if packets were lost and now pass, and not if none were lost or it gives up.
   * Neither blocks.
   */
  static void join(PeerPaths paths, Address peer, BooleanSupplier isSilent, Runnable onEnd) {
    var key = new Key(paths.environment, peer);
    synchronized (RUNNING) {
      CutWatch watch = RUNNING.get(key);
      if (watch == null) {
        watch = new CutWatch(paths, key);
        paths.start("watch-cut", watch::run);
        RUNNING.put(key, watch);
      }
      watch.members.add(new Member(isSilent, onEnd, paths.environment.nanos()));
    }
  }

  private void run() {
    try {
      for (List<Member> present = present(); !present.isEmpty(); present = present()) {
        knockFor(present);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (RUNNING) {
        RUNNING.remove(key, this);
      }
    }
  }

  /** Once there are none, nobody can join. */
  private List<Member> present() {
    synchronized (RUNNING) {
      if (members.isEmpty()) {
        RUNNING.remove(key, this);
      }
      return List.copyOf(members);
    }
  }

  private void knockFor(List<Member> present) throws InterruptedException {
    Environment environment = paths.environment;
    long start = environment.nanos();
    // Something that arrives may be the first sign of the end, so each gets one more try.
    List<Member> leaving = present.stream().filter(it -> !isStillDue(it)).toList();
    Duration lasted = environment.since(present.get(present.size() - 1).sinceNanos);
    Duration wait = paths.roundTrips().plus(lasted.dividedBy(PRECISION));
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(key.peer.host(), key.peer.port()),
          Math.toIntExact(wait.toMillis()));
      dismiss(present);
      present.stream().filter(it -> it.wasCut).forEach(it -> it.onEnd.run());
    } catch (IOException e) {
      if (Network.refused(e)) {
        dismiss(present);
        return;
      }
      dismiss(leaving);
      if (noteCut()) {
        // An unreachable network says so at once.
        environment.sleep(wait.minus(environment.since(start)));
      }
    }
  }

  private boolean isStillDue(Member member) {
    return member.isSilent.getAsBoolean()
        && paths.environment.since(member.sinceNanos).compareTo(paths.timeouts.lastResort()) <= 0;
  }

  /** Also for those that joined during the try. False if there is nobody. */
  private boolean noteCut() {
    synchronized (RUNNING) {
      members.forEach(it -> it.wasCut = true);
      return !members.isEmpty();
    }
  }

  private void dismiss(List<Member> some) {
    synchronized (RUNNING) {
      members.removeAll(some);
    }
  }
}
