package io.refloat.drill.simulated;

import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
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

  private enum Kind {
    KILL,
    PAUSE,
    LOSE_POWER,
    ISOLATE,
    CUT_ONE_WAY,
    MAROON,
    STALL_STORAGE,
    FAIL_STORAGE,
    KILL_AT_A_STORAGE_CALL,
    PAUSE_AT_A_STORAGE_CALL,
    JUMP_CLOCK,
    BAD_WEATHER
  }

  private final SimulatedStore store;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final Links links;
  private final List<Kind> kinds;
  private boolean over;

  Mischief(SimulatedStore store) {
    this.store = store;
    driver = store.simulation.driver();
    random = store.simulation.random();
    links = store.simulation.links();
    Kind certain = oneOf(List.of(Kind.values()));
    kinds = Stream.of(Kind.values()).filter(it -> it == certain || random.nextBoolean()).toList();
  }

  /** Strikes for {@code length}, heals everything, and returns the number of faults. */
  int run(Duration length, Duration usualGap) throws InterruptedException {
    int faults = 0;
    for (long start = driver.nanos(); driver.since(start).compareTo(length) < 0; faults++) {
      Kind kind = oneOf(kinds);
      List<? extends Member<?>> victims = victims();
      Duration lasting = Duration.ofMillis(random.nextInt(oneOf(List.of(300, 3_000, 10_000))));
      log.info("At {}: {} of {} for {}", store.simulation.elapsed(), kind, victims, lasting);
      for (Member<?> victim : victims) {
        Runnable undo = strike(kind, victim);
        driver.after(lasting, () -> undoUnlessOver(undo));
      }
      driver.sleep(gap(usualGap));
    }
    over = true;
    links.heal();
    links.set(Links.Weather.CALM);
    store.all().forEach(Member::heal);
    log.info("At {}: everything is healed", store.simulation.elapsed());
    return faults;
  }

  /** Often just long enough for the recovery from a kill, or from a silence, to be under way. */
  private Duration gap(Duration usual) {
    return switch (random.nextInt(5)) {
      case 0 -> Duration.ofMillis(random.nextInt(60));
      case 1 -> Duration.ofMillis(random.nextInt(1_800, 2_300));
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
    switch (kind) {
      case KILL -> victim.kill();
      case PAUSE -> victim.process().pause();
      case LOSE_POWER -> {
        links.isolate(victim.host);
        victim.kill();
      }
      case ISOLATE -> links.isolate(victim.host);
      case CUT_ONE_WAY -> cutOneWay(victim);
      case MAROON -> maroon(victim);
      case STALL_STORAGE -> victim.storageStalled = true;
      case FAIL_STORAGE -> victim.storageFailures = oneOf(List.of(0.01, 0.1, 0.5));
      case KILL_AT_A_STORAGE_CALL -> victim.trap = trap(victim::kill);
      case PAUSE_AT_A_STORAGE_CALL -> victim.trap = trap(() -> victim.process().pause());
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

  private void cutOneWay(Member<?> victim) {
    boolean outward = random.nextBoolean();
    Stream.concat(store.all().stream().map(it -> it.host), Stream.of(driver.host()))
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(other -> links.cut(outward ? victim.host : other, outward ? other : victim.host));
  }

  /** Only clients can reach it, so nothing but its lease stands between them and stale answers. */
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

  private void undoUnlessOver(Runnable undo) {
    if (!over) {
      undo.run();
    }
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
