package io.refloat.environment;

import java.time.Duration;

/**
 * The limits on time by which nodes judge each other. An operator sets the few base values, the
 * same on every node, and the simulation draws them. Every other limit is derived here, so that
 * those which depend on each other cannot drift apart. None of them is needed for a right answer: a
 * limit that is too short costs needless failovers, and one that is too long costs waiting.
 *
 * @param silence how long a node may say nothing before it counts as dead
 * @param takeover how long a standby hears nothing from the active coordinator before it takes over
 * @param stall how long a node that still answers may fail at work that its peers manage
 * @param call how long one try at a call between nodes may take
 * @param open how long the first server that is given a shard may show no progress in opening it
 * @param lag how far one copy of a log may fall behind the others before its writer leaves it
 */
public record Timeouts(
    Duration silence,
    Duration takeover,
    Duration stall,
    Duration call,
    Duration open,
    Duration lag) {
  private static final Duration LONGEST = Duration.ofDays(1);

  /** How many {@linkplain #probeInterval rounds of probes} the limit on silence has. */
  public static final int PROBES_PER_SILENCE = 60;

  /** They forgive a pause of 1 s, and end any single fault's outage within 10 s. */
  public static final Timeouts DEFAULT =
      new Timeouts(
          Duration.ofSeconds(2),
          Duration.ofMillis(1_500),
          Duration.ofSeconds(3),
          Duration.ofSeconds(3),
          Duration.ofSeconds(30),
          Duration.ofMillis(100));

  public Timeouts {
    check("silence", silence, 1_000);
    check("takeover", takeover, 500);
    check("stall", stall, 1_000);
    check("call", call, 2_000);
    check("lag", lag, 10);
    check("open", open, 1_000);
  }

  public Timeouts withSilence(Duration limit) {
    return new Timeouts(limit, takeover, stall, call, open, lag);
  }

  /** For what is asked with every append: {@link Duration#dividedBy} goes through BigDecimal. */
  private static Duration part(Duration whole, int divisor) {
    return Duration.ofNanos(whole.toNanos() / divisor);
  }

  /** How often a server says that it lives. */
  public Duration heartbeat() {
    return part(silence, 8);
  }

  /** How often coordinators probe each rack. One that misses five rounds counts as lost. */
  public Duration probeInterval() {
    return Duration.ofNanos(silence.toNanos() / PROBES_PER_SILENCE);
  }

  /** A sign of life or an append that has kept us waiting this long is late, and gives no work. */
  public Duration late() {
    return part(silence, 2);
  }

  /** The most time that stragglers get after a trouble which most nodes had. */
  public Duration longestGrace() {
    return silence.plus(stall);
  }

  /** After this long without any success a node starts afresh, though nobody is known to blame. */
  public Duration giveUp() {
    return longestGrace().multipliedBy(2);
  }

  /** After this long a server that holds things up is evicted, even if most others do the same. */
  public Duration lastResort() {
    return giveUp().multipliedBy(3);
  }

  /** Wall clocks agree if they are this close. A heartbeat may take as long to arrive. */
  public Duration clockSkew() {
    return silence;
  }

  /** For how long most clocks must keep to a time before it is believed. */
  public Duration clockSettling() {
    return silence.multipliedBy(30);
  }

  /** Monotonic clocks agree if the running times that they give are this close. */
  public Duration clockAgreement() {
    return silence.dividedBy(20);
  }

  /** How often the coordinator records the running time. */
  public Duration clockRecording() {
    return late();
  }

  /** How far a server lets the running time pass its record before it marks it in storage. */
  public Duration clockMarking() {
    return clockRecording().multipliedBy(2);
  }

  /** How long a cold start waits, so that the running time passes all that was not recorded. */
  public Duration clockCatchUp() {
    return clockMarking().plus(clockRecording());
  }

  /**
   * What an heir may take beyond its peers' time. It must be able to wait out a splitter that has
   * stalled, and then read the log itself.
   */
  public Duration openGrace() {
    return stall.plus(silence);
  }

  /** A server logs a request that has taken this long. */
  public Duration slowRequest() {
    return call.dividedBy(12);
  }

  /** How often a writer looks whether a copy lags. */
  public Duration lagCheck() {
    return part(lag, 10);
  }

  /**
   * For a call that waits for the coordinator's log. One that is slower than this ends its term.
   */
  public RetryPatience forARecord() {
    return new RetryPatience(call, call.plus(giveUp()));
  }

  /** One try at a call that may queue for a file node's disk. */
  public Duration diskCall() {
    return call.multipliedBy(2);
  }

  /** For a call that nobody else could answer in its peer's place. */
  public RetryPatience patience() {
    return new RetryPatience(call, call.multipliedBy(10));
  }

  /** A disk that fails for this long, or takes this long over one call, counts as dead. */
  public Duration deadDisk() {
    return giveUp().multipliedBy(2);
  }

  /** A part of a disk that cannot be read for this long may be given up. */
  public Duration badSector() {
    return deadDisk().multipliedBy(3);
  }

  /** How long a call to shared storage is tried again before its caller is told that it failed. */
  public Duration storageOutage() {
    return call.multipliedBy(5);
  }

  private static void check(String name, Duration limit, long leastMillis) {
    if (limit.compareTo(LONGEST) > 0 || limit.toMillis() < leastMillis) {
      throw new IllegalArgumentException(
          "the %s limit must be at least %d ms, and at most a day".formatted(name, leastMillis));
    }
  }
}
