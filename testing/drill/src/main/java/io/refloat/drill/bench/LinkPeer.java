package io.refloat.drill.bench;

import io.refloat.protocol.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** The far end of a {@link LinkBench}. It echoes one byte, or sends noise until the caller goes. */
public final class LinkPeer implements AutoCloseable {
  static final int ECHO = 'e';
  static final int FLOOD = 'f';

  private static final int MOST_CALLERS = 256;

  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> callers = ConcurrentHashMap.newKeySet();
  private final byte[] noise = new byte[256 << 10];

  /** Returns once it listens. */
  public LinkPeer(Address address) throws IOException {
    new SplittableRandom().nextBytes(noise);
    listener.bind(new InetSocketAddress(address.host(), address.port()));
    Thread.ofPlatform().daemon().name("link-peer").start(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket caller : callers) {
      caller.close();
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        if (callers.size() < MOST_CALLERS && callers.add(caller)) {
          Thread.ofPlatform().daemon().start(() -> serve(caller));
        } else {
          caller.close();
        }
      }
    } catch (IOException e) {
      // It has been closed.
    }
  }

  private void serve(Socket caller) {
    try (caller) {
      caller.setTcpNoDelay(true);
      int asked;
      while ((asked = caller.getInputStream().read()) == ECHO) {
        caller.getOutputStream().write(ECHO);
      }
      while (asked == FLOOD) {
        caller.getOutputStream().write(noise);
      }
    } catch (IOException e) {
      // That is how a caller ends a flood.
    } finally {
      callers.remove(caller);
    }
  }
}
