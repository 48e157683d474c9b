package io.refloat.drill.chaos.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A JVM under the shim. It does what each line of its input says, and answers with a line. */
final class Puppet {
  private final Map<Integer, Socket> links = new HashMap<>();
  private final AtomicInteger callsHeard = new AtomicInteger();

  public static void main(String[] arguments) throws IOException {
    var puppet = new Puppet();
    var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String order = orders.readLine(); order != null; order = orders.readLine()) {
      System.out.println(puppet.answer(order.split(" ", -1)));
    }
    System.exit(0);
  }

  private Object answer(String[] order) {
    try {
      return switch (order[0]) {
        case "time" -> System.currentTimeMillis();
        case "nanos" -> System.nanoTime();
        case "listen" -> listen();
        case "call" -> call(Integer.parseInt(order[1]), Duration.parse(order[2]));
        case "connect" -> connect(Integer.parseInt(order[1]));
        case "heard" -> callsHeard.get();
        default -> changeFile(order);
      };
    } catch (IOException | RuntimeException e) {
      return e;
    }
  }

  private static String changeFile(String[] order) throws IOException {
    try (var file = FileChannel.open(Path.of("data", order[1]), CREATE, WRITE)) {
      switch (order[0]) {
        case "write" -> file.write(UTF_8.encode(order[3]), Long.parseLong(order[2]));
        case "append" -> file.position(file.size()).write(UTF_8.encode(order[2]));
        case "truncate" -> file.truncate(Long.parseLong(order[2]));
        case "sync" -> file.force(false);
        default -> throw new IllegalArgumentException(order[0]);
      }
    }
    return "done";
  }

  private static String connect(int port) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(addressOf(port), 50);
      return "connected";
    }
  }

  private int listen() throws IOException {
    var door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().start(() -> acceptAll(door));
    return door.getLocalPort();
  }

  private void acceptAll(ServerSocket door) {
    try (door) {
      while (true) {
        Socket caller = door.accept();
        Thread.ofPlatform().start(() -> echo(caller));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void echo(Socket caller) {
    try (caller) {
      for (int call; (call = caller.getInputStream().read()) >= 0; ) {
        callsHeard.incrementAndGet();
        caller.getOutputStream().write(call);
      }
    } catch (IOException _) {
      // The fault under test has ended the connection.
    }
  }

  /** Uses the connection of the last call to that port, unless that call failed. */
  private String call(int port, Duration timeout) throws IOException {
    Socket link = links.remove(port);
    if (link == null) {
      link = new Socket();
      link.connect(addressOf(port), (int) timeout.toMillis());
    }
    link.setSoTimeout((int) timeout.toMillis());
    link.getOutputStream().write(1);
    new DataInputStream(link.getInputStream()).readByte();
    links.put(port, link);
    return "answered";
  }

  private static InetSocketAddress addressOf(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
