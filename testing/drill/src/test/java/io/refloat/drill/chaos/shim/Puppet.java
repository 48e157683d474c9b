package io.refloat.drill.chaos.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A JVM under the shim. It does what each line of its input says, and answers with a line. */
final class Puppet {
  private final GrpcNetwork network = new GrpcNetwork();
  private final AtomicInteger callsHeard = new AtomicInteger();

  public static void main(String[] arguments) throws IOException {
    PrintStream answers = System.out;
    System.setOut(System.err); // for whatever is logged
    var puppet = new Puppet();
    var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String order = orders.readLine(); order != null; order = orders.readLine()) {
      answers.println(puppet.answer(order.split(" ", -1)));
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
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 50);
      return "connected";
    }
  }

  private int listen() {
    var routes =
        new Routes()
            .add(
                AdminGrpc.getLocateMethod(),
                _ -> {
                  callsHeard.incrementAndGet();
                  return CompletableFuture.completedFuture(LocateReply.getDefaultInstance());
                });
    return network.listen(new Address("127.0.0.1", 0), routes).address().port();
  }

  private String call(int port, Duration timeout) {
    var request = LocateRequest.getDefaultInstance();
    network
        .call(new Address("127.0.0.1", port), AdminGrpc.getLocateMethod(), request, timeout)
        .join();
    return "answered";
  }
}
