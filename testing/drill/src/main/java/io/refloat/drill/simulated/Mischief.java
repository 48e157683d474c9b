package io.refloat.drill.simulated;

import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Causes faults that overlap, and undoes each some time later. A run uses only some kinds, so that
 * across seeds each kind also gets runs in which the others do not drown it out.
 */
final class Mischief {
  private static final Logger log = LoggerFactory.getLogger(Mischief.class);
  private static final List<Faults.Call> TRAPPED_CALLS = List.of(Faults.Call.values());

  private static final List<Kind> AMBUSHES =
      List.of(Kind.KILL, Kind.PAUSE_BEFORE_AN_APPEND_IS_ANSWERED, Kind.MAROON);
  private static final List<Kind> LOSSES = List.of(Kind.KILL, Kind.PAUSE, Kind.LOSE_POWER);

  /** These leave a server that may be replaced without knowing it, within the reach of clients. */
  private static final Set<Kind> MAKE_ZOMBIES =
      EnumSet.of(
          Kind.PAUSE,
          Kind.MAROON,
          Kind.PAUSE_AT_A_STORAGE_CALL,
          Kind.PAUSE_BEFORE_AN_APPEND_IS_ANSWERED);

  private enum Kind {
    KILL,
    PAUSE,
    LOSE_POWER,
    ISOLATE,
    CUT_ONE_WAY,
    REJECT_ONE_WAY,
    MAROON,
    STALL_STORAGE,
    FAIL_STORAGE,
    KILL_AT_A_STORAGE_CALL,
    PAUSE_AT_A_STORAGE_CALL,
    PAUSE_BEFORE_AN_APPEND_IS_ANSWERED,
    JUMP_CLOCK,
    BAD_WEATHER
  }

  private final SimulatedStore store;
  private final Knobs knobs;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final Links links;
  private final List<Kind> kinds;
  private final Temptation temptation;
  private int faults;
  private int ambushesLeft;
  private int recoveryAmbushesLeft;
  private boolean over;

  Mischief(SimulatedStore store, Knobs knobs, Temptation temptation) {
    this.knobs = knobs;
    this.store = store;
    this.temptation = temptation;
    driver = store.simulation.driver();
    random = store.simulation.random();
    links = store.simulation.links();
    Kind certain = oneOf(List.of(Kind.values()));
    kinds = Stream.of(Kind.values()).filter(it -> it == certain || random.nextBoolean()).toList();
    ambushesLeft = oneOf(List.of(0, 2, 4));
    recoveryAmbushesLeft = oneOf(List.of(0, 1, 3));
  }

  /** Strikes for {@code length}, heals everything, and returns the number of faults. */
  int run(Duration length) throws InterruptedException {
    for (long start = driver.nanos(); driver.since(start).compareTo(length) < 0; ) {
      int longest = oneOf(List.of(300, 3_000, 10_000));
      inflict(oneOf(kinds), victims(), Duration.ofMillis(1 + random.nextInt(longest)));
      driver.sleep(gap(knobs.betweenFaults()));
    }
    over = true;
    links.heal();
    links.set(Links.Weather.CALM);
    store.all().forEach(Member::heal);
    store.fileNodes.forEach(Member::heal);
    log.info("At {}: everything is healed", store.simulation.elapsed());
    return faults;
  }

  /**
   * Strikes a server, or the coordinator, as the order to close a shard leaves or while it is being
   * carried out. That takes milliseconds, so faults that fall at random times hardly ever meet it.
   */
  void ambush(String owner) {
    if (ambushesLeft == 0 || random.nextInt(3) > 0) {
      return;
    }
    ambushesLeft--;
    Kind kind = oneOf(AMBUSHES);
    List<? extends Member<?>> victims =
        random.nextInt(3) == 0 ? store.active() : List.of(store.server(owner));
    Duration lasting = longEnoughToBeReplaced();
    Runnable spring = () -> unlessOver(() -> inflict(kind, victims, lasting));
    if (random.nextBoolean()) {
      spring.run();
    } else {
      driver.after(Duration.ofNanos(random.nextLong(4 * knobs.storageLatency().toNanos())), spring);
    }
  }

  /** Strikes an heir or a splitter while the edits of a dead log are on their way between them. */
  void ambushRecovery(List<String> hosts) {
    if (over || recoveryAmbushesLeft == 0 || random.nextInt(3) > 0) {
      return;
    }
    recoveryAmbushesLeft--;
    var victims = List.of(store.server(oneOf(hosts)));
    Kind kind = oneOf(LOSSES);
    Duration lasting = longEnoughToBeReplaced();
    driver.after(
        Duration.ofNanos(random.nextLong(4 * knobs.storageLatency().toNanos())),
        () -> unlessOver(() -> inflict(kind, victims, lasting)));
  }

  /** Strikes a server this instant. Returns whether it is dead, rather than paused. */
  boolean fell(Member<?> server) {
    Kind kind = oneOf(LOSSES);
    inflict(kind, List.of(server), longEnoughToBeReplaced());
    return kind != Kind.PAUSE;
  }

  /**
   * Stops a server and its clocks just as storage has said that its log is not fenced, and returns
   * when it has woken to that answer and to reads that its heir has outdated. Random faults seldom
   * do all of that.
   */
  void suspendBeforeAnAnswer(String host) throws InterruptedException {
    Member<?> server = store.server(host);
    Duration lasting = longEnoughToBeReplaced();
    log.info("At {}: {} is to be suspended for {}", store.simulation.elapsed(), server, lasting);
    faults++;
    server.struck = true;
    server.trap = new Member.Trap(Faults.Call.APPEND, true, server.process()::suspend);
    temptation.offer(host, lasting);
    driver.sleep(lasting);
    server.heal();
  }

  boolean isOver() {
    return over;
  }

  private Duration longEnoughToBeReplaced() {
    return knobs.silenceLimit().plusMillis(random.nextInt(1_500));
  }

  private void inflict(Kind kind, List<? extends Member<?>> victims, Duration lasting) {
    faults++;
    log.info("At {}: {} of {} for {}", store.simulation.elapsed(), kind, victims, lasting);
    for (Member<?> victim : victims) {
      Runnable undo = strike(kind, victim);
      driver.after(lasting, () -> unlessOver(undo));
      if (MAKE_ZOMBIES.contains(kind) && lasting.compareTo(knobs.silenceLimit()) > 0) {
        temptation.offer(victim.host, lasting);
      }
    }
    // Whatever it was still holding back is then lost, where otherwise it would only be late.
    if ((kind == Kind.STALL_STORAGE || kind == Kind.MAROON) && random.nextInt(3) == 0) {
      driver.after(lasting.minusNanos(1), () -> unlessOver(() -> crash(victims)));
    }
  }

  private void crash(List<? extends Member<?>> victims) {
    log.info("At {}: {} crash before they are healed", store.simulation.elapsed(), victims);
    victims.forEach(Member::kill);
  }

  /** Often just long enough for the recovery from a kill, or from a silence, to be under way. */
  private Duration gap(Duration usual) {
    return switch (random.nextInt(5)) {
      case 0 -> Duration.ofMillis(random.nextInt(60));
      case 1 -> knobs.silenceLimit().plusMillis(random.nextInt(-200, 300));
      default -> Duration.ofMillis(random.nextLong(2 * usual.toMillis()));
    };
  }

  private List<? extends Member<?>> victims() {
    int choice = random.nextInt(20);
    if (choice < 10) {
      return List.of(oneOf(store.servers));
    } else if (choice < 14) {
      return store.active();
    } else if (choice < 16) {
      return List.of(oneOf(store.coordinators));
    }
    return choice < 19 ? store.rackOf(oneOf(store.all())) : store.all();
  }

  /** Returns what undoes the fault. */
  private Runnable strike(Kind kind, Member<?> victim) {
    victim.struck |= kind != Kind.JUMP_CLOCK && kind != Kind.BAD_WEATHER;
    switch (kind) {
      case KILL -> victim.kill();
      case PAUSE -> pause(victim);
      case LOSE_POWER -> {
        links.isolate(victim.host);
        victim.kill();
      }
      case ISOLATE -> links.isolate(victim.host);
      case CUT_ONE_WAY -> partOneWay(victim, links::cut);
      case REJECT_ONE_WAY -> partOneWay(victim, links::reject);
      case MAROON -> maroon(victim);
      case STALL_STORAGE -> victim.storageStalled = true;
      case FAIL_STORAGE -> victim.storageFailures = oneOf(List.of(0.01, 0.1, 0.5));
      case KILL_AT_A_STORAGE_CALL -> victim.trap = trap(victim::kill);
      case PAUSE_AT_A_STORAGE_CALL -> victim.trap = trap(() -> pause(victim));
      case PAUSE_BEFORE_AN_APPEND_IS_ANSWERED ->
          victim.trap = new Member.Trap(Faults.Call.APPEND, true, () -> pause(victim));
      case JUMP_CLOCK ->
          victim.process().jumpClock(Duration.ofSeconds(random.nextInt(-4_000, 4_000)));
      case BAD_WEATHER -> links.set(weather());
    }
    if (kind == Kind.BAD_WEATHER) {
      return () -> links.set(Links.Weather.CALM);
    }
    return () -> {
      links.reconnect(victim.host);
      victim.heal();
    };
  }

  /** No read may be stale even if its server's clocks stood still. */
  private void pause(Member<?> victim) {
    if (store.servers.contains(victim) && random.nextBoolean()) {
      log.info("At {}: the clocks of {} stand still too", store.simulation.elapsed(), victim);
      victim.process().suspend();
    } else {
      victim.process().pause();
    }
  }

  private void partOneWay(Member<?> victim, BiConsumer<String, String> part) {
    boolean outward = random.nextBoolean();
    Stream.concat(store.all().stream().map(it -> it.host), Stream.of(driver.host()))
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(
            other -> part.accept(outward ? victim.host : other, outward ? other : victim.host));
  }

  /** Only clients can reach it, so nothing but its fence stands between them and stale answers. */
  private void maroon(Member<?> victim) {
    victim.storageStalled = random.nextBoolean();
    for (Member<?> other : store.all()) {
      links.cut(victim.host, other.host);
      links.cut(other.host, victim.host);
    }
  }

  private Member.Trap trap(Runnable fault) {
    return new Member.Trap(oneOf(TRAPPED_CALLS), random.nextBoolean(), fault);
  }

  private Links.Weather weather() {
    return new Links.Weather(
        oneOf(List.of(0.0, 0.02, 0.2)),
        oneOf(List.of(0.02, 0.3)),
        oneOf(List.of(0.05, 0.3)),
        Duration.ofMillis(oneOf(List.of(20, 500, 5_000))));
  }

  private void unlessOver(Runnable action) {
    if (!over) {
      action.run();
    }
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
