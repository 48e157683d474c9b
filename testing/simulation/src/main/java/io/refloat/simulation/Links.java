package io.refloat.simulation;

import com.google.protobuf.MessageLite;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The network between simulated hosts. At first it only delays, and so reorders, by up to 1 ms. */
public final class Links {
  private static final Duration USUAL_DELAY = Duration.ofMillis(1);

  private final Scheduler scheduler;
  private final Set<Link> cut = new HashSet<>();
  private final Set<Link> rejected = new HashSet<>();
  private final Set<Link> ignored = new HashSet<>();
  private final Set<String> isolated = new HashSet<>();
  private final Map<String, Duration> delays = new HashMap<>();
  private final Map<String, Integer> mtus = new HashMap<>();
  private Weather weather = Weather.CALM;

  final Map<Address, SimulatedNetwork.Port> ports = new HashMap<>();

  private record Link(String from, String to) {}

  /** The shares of messages that are lost, sent twice, or held for up to {@code longestDelay}. */
  public record Weather(double lost, double duplicated, double delayed, Duration longestDelay) {
    public static final Weather CALM = new Weather(0, 0, 0, Duration.ZERO);
  }

  long calls;

  Links(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void set(Weather weather) {
    this.weather = weather;
  }

  /** Silently loses what one host sends to another, in that direction only. */
  public void cut(String from, String to) {
    cut.add(new Link(from, to));
  }

  /** A firewall refuses one host's calls to another, and resets those that wait for an answer. */
  public void reject(String caller, String called) {
    rejected.add(new Link(caller, called));
  }

  /** A firewall silently drops one host's calls to another. Calls the other way are answered. */
  public void ignore(String caller, String called) {
    ignored.add(new Link(caller, called));
  }

  /** Silently loses all that a host sends or is sent. With a kill, this is a loss of power. */
  public void isolate(String host) {
    isolated.add(host);
  }

  /** All that enters or leaves a host takes this much longer. Only another call undoes it. */
  public void delay(String host, Duration delay) {
    delays.put(host, delay);
  }

  /** Silently loses each larger call to or from a host. Only another call undoes it. */
  public void setMtu(String host, int bytes) {
    mtus.put(host, bytes);
  }

  boolean fits(String from, String to, Object request) {
    return mtus.isEmpty()
        || !(request instanceof MessageLite message)
        || message.getSerializedSize()
            <= Math.min(
                mtus.getOrDefault(from, Integer.MAX_VALUE),
                mtus.getOrDefault(to, Integer.MAX_VALUE));
  }

  public Duration delayOf(String host) {
    return delays.getOrDefault(host, Duration.ZERO);
  }

  /** Undoes the isolation of a host, and every cut or rejection to or from it. */
  public void reconnect(String host) {
    cut.removeIf(link -> link.from().equals(host) || link.to().equals(host));
    rejected.removeIf(link -> link.from().equals(host) || link.to().equals(host));
    ignored.removeIf(link -> link.from().equals(host) || link.to().equals(host));
    isolated.remove(host);
  }

  /** Undoes every cut, rejection and isolation. The weather stays. */
  public void heal() {
    cut.clear();
    rejected.clear();
    ignored.clear();
    isolated.clear();
  }

  boolean rejects(String caller, String called) {
    return rejected.contains(new Link(caller, called));
  }

  boolean ignores(String caller, String called) {
    return ignored.contains(new Link(caller, called));
  }

  boolean duplicates() {
    return happens(weather.duplicated());
  }

  /** Whether what one host sends can arrive at the other, in good weather. */
  public boolean carries(String from, String to) {
    return !isolated.contains(from) && !isolated.contains(to) && !cut.contains(new Link(from, to));
  }

  boolean connects(String one, String other) {
    return carries(one, other) && carries(other, one);
  }

  /** Runs {@code arrival} later, or never. */
  void send(String from, String to, Runnable arrival) {
    transit(from, to).ifPresent(delay -> scheduler.after(delay, arrival));
  }

  /** How long a message that is sent now takes; empty if it is lost. */
  Optional<Duration> transit(String from, String to) {
    if (!carries(from, to) || happens(weather.lost())) {
      return Optional.empty();
    }
    Duration longest = happens(weather.delayed()) ? weather.longestDelay() : USUAL_DELAY;
    Duration least = from.equals(to) ? Duration.ZERO : delayOf(from).plus(delayOf(to));
    return Optional.of(least.plusNanos(1 + scheduler.random().nextLong(longest.toNanos())));
  }

  private boolean happens(double share) {
    return share > 0 && scheduler.random().nextDouble() < share;
  }

  /** How many calls all nodes have made so far, apart from streams. */
  public long calls() {
    return calls;
  }
}
