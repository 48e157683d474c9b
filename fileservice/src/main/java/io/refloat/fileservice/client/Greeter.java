package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Keeps a connection to every file node, made a few at a time. A recovery calls nodes that it has
 * never called before, and should not wait for their handshakes. For one thread.
 */
final class Greeter {
  private static final int AT_A_TIME = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** gRPC closes a connection that has had no call for half an hour. */
  private static final Duration AGAIN_AFTER = Duration.ofMinutes(10);

  private final Environment environment;
  private final BiConsumer<Node, Duration> ping;
  private final Map<String, Greeting> latest = new HashMap<>();

  private record Greeting(long boot, long atNanos) {}

  Greeter(Environment environment, BiConsumer<Node, Duration> ping) {
    this.environment = environment;
    this.ping = ping;
  }

  void greetSome(Collection<Node> nodes) {
    for (Node node : nodes.stream().filter(this::isDue).limit(AT_A_TIME).toList()) {
      latest.put(node.name(), new Greeting(node.boot(), environment.nanos()));
      ping.accept(node, TIMEOUT);
    }
  }

  private boolean isDue(Node node) {
    Greeting last = latest.get(node.name());
    return node.alive()
        && (last == null
            || last.boot != node.boot()
            || environment.nanos() - last.atNanos > AGAIN_AFTER.toNanos());
  }
}
