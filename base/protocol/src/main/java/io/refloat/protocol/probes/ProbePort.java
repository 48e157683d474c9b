package io.refloat.protocol.probes;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's UDP port, which sends probes and echoes those of others. It has a thread that does
 * nothing else, so it answers however busy the node is. Safe to use from any thread.
 *
 * <p>A datagram is its kind, the prober's random token and a number. An echo is no longer than its
 * probe and is never answered, so the port amplifies nothing.
 */
public final class ProbePort implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ProbePort.class);
  private static final int PROBE = 0x52465031;
  private static final int ECHO = 0x52464531;
  private static final int BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** The echo of a probe is ignored once so many later ones have been sent. */
  private static final int REMEMBERED = 1 << 13;

  /** The kernel charges each datagram about a kilobyte. It may grant less than this. */
  private static final int BUFFER_BYTES = 4 << 20;

  private final DatagramChannel channel;
  private final Selector selector;
  private final ResolvedAddresses addresses;
  private final long token;
  private final AtomicReferenceArray<@Nullable Sent> sent = new AtomicReferenceArray<>(REMEMBERED);

  // Guarded by this.
  private final ByteBuffer outgoing = ByteBuffer.allocateDirect(BYTES);
  private long lastNumber;

  private record Sent(long number, Runnable onEcho) {}

  private ProbePort(Environment environment) throws IOException {
    selector = Selector.open();
    channel = DatagramChannel.open();
    addresses = new ResolvedAddresses();
    token = environment.secureRandom().nextLong();
  }

  public static ProbePort open(Address address, Environment environment) throws IOException {
    var port = new ProbePort(environment);
    try {
      port.channel
          .setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES)
          .setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES)
          .bind(new InetSocketAddress(address.host(), address.port()))
          .configureBlocking(false)
          .register(port.selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      port.close();
      throw e;
    }
    // One byte more, by which a longer datagram shows.
    ByteBuffer incoming = ByteBuffer.allocateDirect(BYTES + 1);
    environment.startDedicated("probes", () -> port.receiveUntilClosed(incoming));
    return port;
  }

  /** See {@link io.refloat.protocol.Network#probe}. */
  public synchronized void probe(Address to, Runnable onEcho) {
    long number = ++lastNumber;
    sent.set(slotOf(number), new Sent(number, onEcho));
    addresses.resolve(to, target -> send(target, number));
  }

  private synchronized void send(SocketAddress target, long number) {
    try {
      channel.send(outgoing.clear().putInt(PROBE).putLong(token).putLong(number).flip(), target);
    } catch (IOException | IllegalArgumentException e) {
      log.debug("Cannot probe {}", target, e);
    }
  }

  private void receiveUntilClosed(ByteBuffer incoming) {
    while (selector.isOpen()) {
      try {
        SocketAddress from = channel.receive(incoming.clear());
        if (from == null) {
          selector.select(ready -> {});
        } else if (incoming.flip().remaining() == BYTES) {
          received(incoming, from);
        }
      } catch (IOException | ClosedSelectorException e) {
        log.debug("A datagram is lost", e);
      }
    }
  }

  private void received(ByteBuffer datagram, SocketAddress from) throws IOException {
    int kind = datagram.getInt();
    if (kind == PROBE) {
      channel.send(datagram.putInt(0, ECHO).rewind(), from);
    } else if (kind == ECHO && datagram.getLong() == token) {
      long number = datagram.getLong();
      Sent probe = sent.get(slotOf(number));
      if (probe != null
          && probe.number == number
          && sent.compareAndSet(slotOf(number), probe, null)) {
        probe.onEcho.run();
      }
    }
  }

  private static int slotOf(long number) {
    return Math.floorMod(number, REMEMBERED);
  }

  @Override
  public void close() {
    // The selector goes first, or the port would stay taken until its next turn.
    try (channel) {
      selector.close();
    } catch (IOException e) {
      log.debug("Cannot close the port for probes", e);
    }
  }
}
