package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops this client's logs before an operator can give them up behind a cut, where no fence reaches
 * their copies. It is renewed by the catalog, or else by so many file nodes that the rest could not
 * store a write for anybody else: journal/bugs/abandoned-log-takes-appends.md. Thread-safe.
 */
final class WriterLease {
  private final NodeDirectory nodes;
  private final Environment environment;
  private final Duration length;
  private final AtomicLong renewedNanos;
  private long askedNanos;

  WriterLease(NodeDirectory nodes) {
    this.nodes = nodes;
    this.environment = nodes.environment();
    this.length = nodes.timeouts().lastResort();
    this.askedNanos = environment.nanos();
    this.renewedNanos = new AtomicLong(askedNanos);
  }

  boolean holds() {
    return environment.nanos() - renewedNanos.get() < length.toNanos();
  }

  void renew(long asOfNanos) {
    renewedNanos.updateAndGet(old -> asOfNanos - old > 0 ? asOfNanos : old);
  }

  /** For one thread, whenever the catalog has failed to answer. Never blocks. */
  void askFileNodesIfDue() {
    long now = environment.nanos();
    if (Math.min(now - renewedNanos.get(), now - askedNanos) < length.toNanos() / 6) {
      return;
    }
    askedNanos = now;
    List<FileNodeInfo> asked =
        nodes.lastKnown().stream().filter(it -> it.alive() && !it.retired()).toList();
    var unheard = new ArrayList<>(asked);
    for (FileNodeInfo node : asked) {
      nodes.ping(node, nodes.timeouts().call()).thenRun(() -> heard(node, unheard, now));
    }
  }

  private synchronized void heard(FileNodeInfo node, List<FileNodeInfo> unheard, long asOfNanos) {
    unheard.remove(node);
    if (!new CopyPlacement(nodes).isDurable(unheard)) {
      renew(asOfNanos);
    }
  }
}
