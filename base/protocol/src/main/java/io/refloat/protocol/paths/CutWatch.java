package io.refloat.protocol.paths;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.paths.PeerChannel.Echo;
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

  /**
   * More take turns. When hundreds of peers are silent it is mostly this machine's link that is
   * full, and twenty knocks a second at each would keep it so.
   */
  private static final int WATCHES_AT_FULL_PACE = 64;

  private static final Map<Address, CutWatch> OF_THE_PROCESS = new HashMap<>();

  private record Member(BooleanSupplier isSilent, Runnable onEnd, long sinceNanos) {}

  private final PeerPaths paths;
  private final Address peer;

  /** Oldest first. Guarded by the table of watches. */
  private final List<Member> members = new ArrayList<>();

  private CutWatch(PeerPaths paths, Address peer) {
    this.paths = paths;
    this.peer = peer;
  }

  /** A table of the watches that are running, which is also their lock. */
  static Map<Address, CutWatch> tableFor(Environment environment) {
    return environment.equals(Environment.system()) ? OF_THE_PROCESS : new HashMap<>();
  }

  /**
   * Runs {@code onEnd} if packets were lost and now pass, and not if none were lost or it gives up.
   * Neither blocks.
   */
  static void join(PeerPaths paths, Address peer, BooleanSupplier isSilent, Runnable onEnd) {
    synchronized (paths.watches) {
      CutWatch watch = paths.watches.get(peer);
      if (watch == null) {
        watch = new CutWatch(paths, peer);
        paths.start("watch-cut", watch::run);
        paths.watches.put(peer, watch);
      }
      watch.members.add(new Member(isSilent, onEnd, paths.environment.nanos()));
    }
  }

  private void run() {
    try {
      while (!present().isEmpty()) {
        try (var first = new FirstKnock(peer, paths.environment)) {
          knockUntilAnswered(first);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (paths.watches) {
        paths.watches.remove(peer, this);
      }
    }
  }

  /** Once there are none, nobody can join. */
  private List<Member> present() {
    synchronized (paths.watches) {
      if (members.isEmpty()) {
        paths.watches.remove(peer, this);
      }
      return List.copyOf(members);
    }
  }

  private void knockUntilAnswered(FirstKnock first) throws InterruptedException {
    Environment environment = paths.environment;
    environment.sleep(shortestWait());
    for (List<Member> present = present(); !present.isEmpty(); present = present()) {
      if (first.isAnswered()) {
        dismiss(present);
        return;
      }
      // Something that arrives may be the first sign of the end, so each gets one more try.
      List<Member> leaving = present.stream().filter(it -> !isStillDue(it)).toList();
      long start = environment.nanos();
      Duration lasted = environment.since(present.get(present.size() - 1).sinceNanos);
      Duration wait = shortestWait().plus(lasted.dividedBy(PRECISION));
      Echo echo = knock(wait);
      if (echo != Echo.NONE) {
        dismiss(present);
        if (echo == Echo.ANSWERED && !first.isAnswered()) {
          present.forEach(it -> it.onEnd.run());
        }
        return;
      }
      dismiss(leaving);
      // An unreachable network says so at once.
      environment.sleep(wait.minus(environment.since(start)));
    }
  }

  private Echo knock(Duration wait) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(peer.host(), peer.port()), Math.toIntExact(wait.toMillis()));
      return Echo.ANSWERED;
    } catch (IOException e) {
      return Network.refused(e) ? Echo.REFUSED : Echo.NONE;
    }
  }

  private Duration shortestWait() {
    synchronized (paths.watches) {
      return paths.roundTrips().multipliedBy(1 + paths.watches.size() / WATCHES_AT_FULL_PACE);
    }
  }

  private boolean isStillDue(Member member) {
    return member.isSilent.getAsBoolean()
        && paths.environment.since(member.sinceNanos).compareTo(paths.timeouts.lastResort()) <= 0;
  }

  private void dismiss(List<Member> some) {
    synchronized (paths.watches) {
      members.removeAll(some);
    }
  }
}
