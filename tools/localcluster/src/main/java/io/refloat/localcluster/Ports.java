package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hands out ports. That a port is free now is not enough: a cluster that is starting, or whose node
 * is down, may be counting on it, and its other nodes would then talk to a stranger. So a port is
 * also claimed, by a link to the cluster's folder, for as long as that folder exists.
 */
public record Ports(Path claims, int first, int end) {
  private static final int FIRST = 10_000;
  private static final int FEWEST = 5_000;
  private static final int USUAL_FIRST_OUTGOING = 32_768;
  private static final int MOST_TRIES = 10_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 200;

  /**
   * Below the ports that the system gives to outgoing connections, or one of those could take the
   * port of a node that is down.
   */
  public static Ports ofThisMachine() {
    String folder = "refloat-ports-" + System.getProperty("user.name");
    return new Ports(Path.of(System.getProperty("java.io.tmpdir"), folder), FIRST, firstOutgoing());
  }

  private static int firstOutgoing() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      int first = Integer.parseInt(range.strip().split("\\s+", 2)[0]);
      return first >= FIRST + FEWEST ? first : USUAL_FIRST_OUTGOING;
    } catch (IOException e) {
      return USUAL_FIRST_OUTGOING;
    }
  }

  /** Whether something listens on {@code address} of this machine, even if it is paused. */
  static boolean accepts(Address address) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** A free port, now claimed for as long as the folder {@code owner} exists. */
  public int claim(Path owner) {
    try {
      Files.createDirectories(claims);
      for (int tries = 0; tries < MOST_TRIES; tries++) {
        int port = ThreadLocalRandom.current().nextInt(first, end);
        if (tryClaim(port, owner)) {
          return port;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException("no port from " + first + " to " + end + " is free");
  }

  /** A free port for a node, claimed together with the one on which it will serve HTTP. */
  int claimForNode(Path owner) {
    try {
      for (int tries = 0; tries < MOST_TRIES; tries++) {
        int port = claim(owner);
        int http = new Address(Node.LOOPBACK, port).http().orElseThrow().port();
        if (http < end && tryClaim(http, owner)) {
          return port;
        }
        release(port, owner);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException("no two ports from " + first + " to " + end + " are free");
  }

  void release(int port, Path owner) throws IOException {
    try {
      if (Files.readSymbolicLink(link(port)).equals(owner)) {
        Files.delete(link(port));
      }
    } catch (NoSuchFileException e) {
      // The temporary folder has been emptied since.
    }
  }

  private boolean tryClaim(int port, Path owner) throws IOException {
    try {
      Files.createSymbolicLink(link(port), owner);
    } catch (FileAlreadyExistsException e) {
      if (Files.notExists(link(port))) {
        Files.deleteIfExists(link(port));
      }
      return false;
    }
    // Only now, or the trial could get in the way of the port's owner.
    try (var trial = new ServerSocket()) {
      trial.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      release(port, owner);
      return false;
    }
  }

  private Path link(int port) {
    return claims.resolve(Integer.toString(port));
  }
}
