package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.server.tenants.TenantLimits;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The flows that a server has seen of late. Finding one takes no lock. */
final class Flows {
  /** Without TLS a name costs nothing. Callers beyond these count as those with no name. */
  static final int MOST_CALLERS = 10_000;

  private static final Duration FORGET_AFTER = Duration.ofMinutes(1);

  private record Account(AtomicInteger waitingLines, Map<Long, Flow> byTable) {}

  final HeavyRows rows = new HeavyRows();
  final TenantLimits limits;

  private final Environment environment;
  private final long epochNanos;
  private final Map<Caller, Account> accounts = new ConcurrentHashMap<>();

  // Guarded by this.
  private long made;
  private long sweptNanos;

  Flows(Environment environment) {
    this.environment = environment;
    limits = new TenantLimits(environment);
    epochNanos = environment.nanos();
    sweptNanos = epochNanos;
  }

  Flow of(Caller caller, long table) {
    Account account = accounts.get(caller);
    Flow flow = account == null ? null : account.byTable.get(table);
    return flow != null ? flow : add(caller, table);
  }

  /** In no order. */
  Stream<Flow> all() {
    return accounts.values().stream().flatMap(account -> account.byTable.values().stream());
  }

  long countOverloaded() {
    long now = environment.nanos();
    return all()
        .filter(flow -> flow.ofTheHasty.isOverloaded(now) || flow.ofThePatient.isOverloaded(now))
        .count();
  }

  private synchronized Flow add(Caller asked, long table) {
    forgetUnused();
    boolean fits = accounts.size() < MOST_CALLERS || accounts.containsKey(asked);
    Caller caller = fits ? asked : new Caller("", asked.priority());
    Account account =
        accounts.computeIfAbsent(
            caller, _ -> new Account(new AtomicInteger(), new ConcurrentHashMap<>()));
    return account.byTable.computeIfAbsent(
        table, _ -> new Flow(caller, table, ++made, account.waitingLines, environment, epochNanos));
  }

  /** A flow that is forgotten just as a call finds it serves that call all the same. */
  private synchronized void forgetUnused() {
    if (environment.since(sweptNanos).compareTo(FORGET_AFTER) >= 0) {
      sweptNanos = environment.nanos();
      long since = sweptNanos - FORGET_AFTER.toNanos();
      accounts.values().forEach(it -> it.byTable.values().removeIf(f -> f.isUnusedSince(since)));
      accounts.values().removeIf(account -> account.byTable.isEmpty());
    }
  }
}
