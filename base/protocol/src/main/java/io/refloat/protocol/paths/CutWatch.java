package io.refloat.protocol.paths;

import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Finds the moment at which packets pass to a silent peer again. Nothing tells TCP, whose waits
 * between retransmissions have been doubling, so it would make a cut last up to twice as long.
 *
 * <p>It makes bare connections, which the peer's kernel accepts however busy or paused the process
 * is. So such a peer costs one of them, and is never asked for a handshake.
 */
final class CutWatch {
  /** A long cut's end may be noticed this part of its length late. */
  private static final int PRECISION = 16;

  private CutWatch() {}

  /** Blocks. True if packets were lost and now pass; false if none were lost, or it gave up. */
  static boolean awaitEnd(PeerPaths paths, Address peer, BooleanSupplier isSilent)
      throws InterruptedException {
    long start = paths.environment.nanos();
    for (boolean wasCut = false; ; wasCut = true) {
      Duration lasted = paths.environment.since(start);
      // Something that arrives may be the first sign of the end, so it gets one more try.
      boolean isLast =
          !isSilent.getAsBoolean() || lasted.compareTo(paths.timeouts.lastResort()) > 0;
      Duration wait = paths.roundTrips().plus(lasted.dividedBy(PRECISION));
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(
            new InetSocketAddress(peer.host(), peer.port()), Math.toIntExact(wait.toMillis()));
        return wasCut;
      } catch (IOException e) {
        if (isLast || Network.refused(e)) {
          return false;
        }
        // An unreachable network says so at once.
        paths.environment.sleep(lasted.plus(wait).minus(paths.environment.since(start)));
      }
    }
  }
}
