package io.refloat.protocol.paths;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The first bare connection of a {@link CutWatch}, which is not given up while later ones are
 * tried. It tells a slow link from a cut: if it is made before the kernel has tried again, it was
 * only late. For one thread.
 */
final class FirstKnock implements AutoCloseable {
  /** TCP repeats a connection's first packet after a second. */
  private static final Duration UNREPEATED = Duration.ofMillis(950);

  private final Environment environment;
  private final long beganNanos;
  private @Nullable SocketChannel socket;
  private boolean isAnswered;
  private boolean wasUnanswered;

  FirstKnock(Address peer, Environment environment) {
    this.environment = environment;
    beganNanos = environment.nanos();
    var address = new InetSocketAddress(peer.host(), peer.port());
    try {
      if (!address.isUnresolved()) {
        socket = SocketChannel.open();
        socket.configureBlocking(false);
        socket.connect(address);
      }
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Whether the peer's machine has taken or refused it, with no packet lost. Never blocks. */
  boolean isAnswered() {
    // A process that is too starved to look in time has no sign of a loss.
    if (wasUnanswered && environment.since(beganNanos).compareTo(UNREPEATED) > 0) {
      close();
    }
    try {
      isAnswered |= socket != null && socket.finishConnect();
    } catch (IOException e) {
      failed(e);
    }
    wasUnanswered = !isAnswered;
    return isAnswered;
  }

  private void failed(IOException failure) {
    isAnswered = Network.refused(failure);
    close();
  }

  @Override
  public void close() {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      // Its descriptor is free all the same.
    }
    socket = null;
  }
}
