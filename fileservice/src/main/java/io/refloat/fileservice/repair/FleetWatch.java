package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds time to what the catalog knows of the file nodes. Thread-safe. */
final class FleetWatch {
  /** A node that has just died probably took servers along, whose recovery needs the network. */
  private static final Duration QUIET_AFTER_A_DEATH = Duration.ofSeconds(3);

  private final CatalogState state;
  private final Duration replaceAfter;
  private final Environment environment;
  private final Map<String, Long> deadSinceNanos = new HashMap<>();
  private Fleet fleet;
  private long quietSinceNanos;

  FleetWatch(CatalogState state, Duration replaceAfter, Environment environment) {
    this.state = state;
    this.replaceAfter = replaceAfter;
    this.environment = environment;
    this.fleet = Fleet.of(state.nodes(), Set.of());
    this.quietSinceNanos = environment.nanos() - 2 * QUIET_AFTER_A_DEATH.toNanos();
  }

  synchronized Fleet current() {
    NodeTable table = state.nodes();
    if (table.version() != fleet.table().version() || deadSinceNanos.isEmpty()) {
      table.all().forEach(this::note);
    }
    Set<String> gone =
        deadSinceNanos.entrySet().stream()
            .filter(dead -> environment.since(dead.getValue()).compareTo(replaceAfter) >= 0)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    if (table.version() != fleet.table().version() || !gone.equals(fleet.gone())) {
      fleet = Fleet.of(table, gone);
    }
    return fleet;
  }

  /** Whether repair should begin nothing now. However many nodes die, it gets half of the time. */
  synchronized boolean isQuietTime() {
    return environment.since(quietSinceNanos).compareTo(QUIET_AFTER_A_DEATH) < 0;
  }

  private void note(NodeRecord node) {
    if (node.alive()) {
      deadSinceNanos.remove(node.name());
    } else if (deadSinceNanos.putIfAbsent(node.name(), environment.nanos()) == null
        && environment.since(quietSinceNanos).compareTo(QUIET_AFTER_A_DEATH.multipliedBy(2)) >= 0) {
      quietSinceNanos = environment.nanos();
    }
  }
}
