package io.refloat.protocol.security;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.access.Denial;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.text.TextLines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs the requests that no grant allowed. A caller chooses its tables' names, so each
 * has its own bound on the counts, and on its lines in the log. Thread-safe.
 */
public final class Denials {
  private static final Logger log = LoggerFactory.getLogger(Denials.class);

  /** Of one list. */
  public static final int MOST_LISTED = 1_000;

  static final int MOST_TABLES_PER_CALLER = 200;
  private static final int LINES_PER_CALLER = 10;
  private static final int MOST_CALLERS = 1_000;
  private static final Duration LOG_PERIOD = Duration.ofMinutes(1);

  /** Stands for the tables, or the callers, beyond their bound. */
  private static final String OTHERS = "";

  private final Environment environment;
  private final Metrics.Counter refused;
  private final Metrics.Counter counted;
  private final Map<String, OfCaller> byCaller = new ConcurrentHashMap<>();

  private record Lack(Level needs, String table) {}

  private static final class Tally {
    final LongAdder requests = new LongAdder();

    volatile long lastSecond;
  }

  private static final class OfCaller {
    final Map<Lack, Tally> byTable = new ConcurrentHashMap<>();

    // Guarded by this.
    final Set<String> logged = new HashSet<>();
    long periodBeganNanos;
  }

  public Denials(Environment environment) {
    this.environment = environment;
    refused = AccessControl.deniedCounter(environment.metrics());
    counted =
        environment
            .metrics()
            .counter(
                "refloat_access_ungranted_total",
                "Requests that were served, and would be refused if grants were enforced.");
  }

  /** Every request of a cluster that has no grants comes here, so most take no lock. */
  void note(String caller, Level needs, String table, boolean isRefused, Grants grants) {
    (isRefused ? refused : counted).increment();
    OfCaller own = of(caller);
    Tally tally = own.byTable.get(new Lack(needs, table));
    if (tally == null) {
      var lack = new Lack(needs, own.byTable.size() < MOST_TABLES_PER_CALLER ? table : OTHERS);
      tally = own.byTable.computeIfAbsent(lack, unused -> new Tally());
    }
    tally.requests.increment();

    long second = environment.wallMicros() / 1_000_000;
    if (tally.lastSecond != second) {
      tally.lastSecond = second;
      if (isRefused || grants.areInUse()) {
        write(
            own,
            (isRefused ? "Refused " : "Would refuse ")
                + caller
                + ", who "
                + Rights.lackOf(needs, table));
      }
    }
  }

  void noteOther(String caller, String predicate) {
    refused.increment();
    write(of(caller), "Refused " + caller + ", who " + predicate);
  }

  /** No line comes twice in a period. */
  private void write(OfCaller own, String line) {
    synchronized (own) {
      if (own.logged.isEmpty()
          || environment.since(own.periodBeganNanos).compareTo(LOG_PERIOD) >= 0) {
        own.logged.clear();
        own.periodBeganNanos = environment.nanos();
      }
      if (own.logged.size() >= LINES_PER_CALLER || !own.logged.add(line)) {
        return;
      }
    }
    log.warn("{}", TextLines.visible(line));
  }

  private OfCaller of(String caller) {
    OfCaller known = byCaller.get(caller);
    return known != null
        ? known
        : byCaller.computeIfAbsent(
            byCaller.size() < MOST_CALLERS ? caller : OTHERS, unused -> new OfCaller());
  }

  /**
   * Forgets what has been granted since, which makes room for other tables. What had no room is
   * forgotten once any of its caller's is, since nobody knows whether it still lacks a grant.
   */
  public void forgetGranted(Grants grants) {
    byCaller.forEach(
        (caller, own) -> {
          if (own.byTable.keySet().removeIf(it -> grants.give(caller, it.needs, it.table))) {
            own.byTable.keySet().removeIf(it -> it.table.equals(OTHERS));
          }
        });
  }

  public List<Denial> list() {
    var all = new ArrayList<Denial>();
    byCaller.forEach(
        (caller, own) ->
            own.byTable.forEach(
                (lack, tally) ->
                    all.add(
                        Denial.newBuilder()
                            .setCaller(caller)
                            .setTable(lack.table)
                            .setNeeds(lack.needs)
                            .setRequests(tally.requests.sum())
                            .setLastMicros(tally.lastSecond * 1_000_000)
                            .build())));
    return mostFrequent(all);
  }

  /** As many as one list has, in its order. */
  public static List<Denial> mostFrequent(Collection<Denial> all) {
    return all.stream()
        .sorted(
            Comparator.comparingLong(Denial::getRequests)
                .reversed()
                .thenComparing(Denial::getCaller)
                .thenComparing(Denial::getTable)
                .thenComparing(Denial::getNeeds))
        .limit(MOST_LISTED)
        .toList();
  }
}
