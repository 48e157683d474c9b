package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Nodes that have lately been slow or failed. It bridges the time until the catalog notices a dead
 * node, and covers what the catalog cannot see. Being wrong costs only time. Thread-safe.
 */
final class Suspects {
  private static final Duration MEMORY = Duration.ofSeconds(3);

  private final Environment environment;
  private final Map<String, Suspicion> byNode = new ConcurrentHashMap<>();

  private record Suspicion(String rack, long sinceNanos) {}

  Suspects(Environment environment) {
    this.environment = environment;
  }

  void add(Node node) {
    byNode.put(node.name(), new Suspicion(node.rack(), environment.nanos()));
  }

  void clear(Node node) {
    byNode.remove(node.name());
  }

  boolean contains(Node node) {
    Suspicion suspicion = byNode.get(node.name());
    return suspicion != null && !forgetIfOld(node.name(), suspicion);
  }

  /** Nodes fail by the rack, so a suspect casts doubt on its neighbours. */
  long countInRack(String rack) {
    long count = 0;
    for (Map.Entry<String, Suspicion> entry : byNode.entrySet()) {
      if (entry.getValue().rack.equals(rack) && !forgetIfOld(entry.getKey(), entry.getValue())) {
        count++;
      }
    }
    return count;
  }

  boolean anyInRackSince(String rack, long nanos) {
    return byNode.values().stream()
        .anyMatch(suspicion -> suspicion.rack.equals(rack) && suspicion.sinceNanos - nanos > 0);
  }

  private boolean forgetIfOld(String node, Suspicion suspicion) {
    boolean old = environment.nanos() - suspicion.sinceNanos > MEMORY.toNanos();
    if (old) {
      byNode.remove(node, suspicion);
    }
    return old;
  }
}
