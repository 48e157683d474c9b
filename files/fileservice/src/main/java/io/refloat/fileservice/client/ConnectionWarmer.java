package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a connection to every file node. A recovery calls nodes that it has never called before,
 * and should not wait for their handshakes. Each is greeted at a moment of its own, so that neither
 * we, nor a node that all of its clients hear of at once, get them all together. For one thread.
 */
final class ConnectionWarmer implements AutoCloseable {
  /** On average. */
  private static final Duration BETWEEN_GREETINGS = Duration.ofMillis(40);

  /** gRPC closes a connection that has had no call for half an hour. */
  private static final Duration AGAIN_AFTER = Duration.ofMinutes(10);

  private final Environment environment;
  private final Consumer<FileNodeInfo> ping;
  private final Map<String, Greeting> latest = new HashMap<>();
  private long deadGreetedNanos;

  private record Greeting(long boot, long plannedAtNanos, Environment.Alarm alarm) {}

  ConnectionWarmer(Environment environment, Consumer<FileNodeInfo> ping) {
    this.environment = environment;
    this.ping = ping;
    this.deadGreetedNanos = environment.nanos();
  }

  /** Plans a greeting for each of all the {@code nodes} that is due one. */
  void greet(Collection<FileNodeInfo> nodes) {
    long spreadNanos = BETWEEN_GREETINGS.toNanos() * nodes.size();
    for (FileNodeInfo node : nodes.stream().filter(this::isDue).toList()) {
      Duration delay = Duration.ofNanos(environment.random().nextLong(spreadNanos));
      Environment.Alarm alarm = environment.after(delay, () -> greetNow(node));
      Greeting earlier =
          latest.put(node.name(), new Greeting(node.boot(), environment.nanos(), alarm));
      if (earlier != null) {
        earlier.alarm.cancel();
      }
    }
  }

  /**
   * A node that has restarted while it is cut off from the catalog is dead to all, and knows of no
   * relay until one calls it. Most of the dead are really dead, and a call to them sets off a
   * search for another way, so the more nodes there are, the more seldom each client tries.
   */
  void greetOneOfTheDead(Collection<FileNodeInfo> nodes) {
    Duration pause = BETWEEN_GREETINGS.multipliedBy(nodes.size());
    if (environment.since(deadGreetedNanos).compareTo(pause) < 0) {
      return;
    }
    deadGreetedNanos = environment.nanos();
    List<FileNodeInfo> dead = nodes.stream().filter(node -> !node.alive()).toList();
    if (!dead.isEmpty()) {
      greetNow(dead.get(environment.random().nextInt(dead.size())));
    }
  }

  @Override
  public void close() {
    latest.values().forEach(greeting -> greeting.alarm.cancel());
  }

  /** Making a channel takes too long for the thread of the alarms. */
  private void greetNow(FileNodeInfo node) {
    environment.start("greeter", () -> ping.accept(node));
  }

  private boolean isDue(FileNodeInfo node) {
    Greeting last = latest.get(node.name());
    return node.alive()
        && (last == null
            || last.boot != node.boot()
            || environment.nanos() - last.plannedAtNanos > AGAIN_AFTER.toNanos());
  }
}
