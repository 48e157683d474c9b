package io.refloat.coordinator.detection;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows operators what the {@link DomainDetector} finds, whether or not that is acted on. */
final class DomainMetrics {
  private static final Logger log = LoggerFactory.getLogger(DomainMetrics.class);

  /** Longer than the time between two scrapes. */
  private static final Duration GAP_SHOWN = Duration.ofMinutes(5);

  private final Environment environment;
  private final Duration round;
  private final Metrics.Counter lostRacks;
  private final Metrics.Counter lostMachines;
  private final Map<String, Gap> longestByRack = new ConcurrentHashMap<>();

  private record Gap(long millis, long endedNanos) {}

  DomainMetrics(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    round = timeouts.probeInterval();
    lostRacks = verdictsOn("rack");
    lostMachines = verdictsOn("machine");
  }

  private Metrics.Counter verdictsOn(String domain) {
    return environment
        .metrics()
        .counter(
            "refloat_quick_verdicts_total",
            "Racks and machines that this coordinator found wholly silent for too long.",
            "domain",
            domain);
  }

  void showRacksOf(List<WatchedNode> nodes) {
    for (WatchedNode node : nodes) {
      if (longestByRack.putIfAbsent(node.rack(), new Gap(0, environment.nanos())) == null) {
        environment
            .metrics()
            .gauge(
                "refloat_rack_longest_gap_seconds",
                "The longest silence of a whole rack that has ended in the last five minutes.",
                () -> longestMillis(node.rack()) / 1e3,
                "of_rack",
                node.rack());
      }
    }
  }

  void lost(DomainSilence silence) {
    (silence.domain.isRack() ? lostRacks : lostMachines).increment();
    log.warn(
        "The {} counts as lost: all its {} nodes have been silent for {} ms, to others too",
        silence.domain,
        silence.nodes.size(),
        millisOf(silence));
  }

  void asked(DomainSilence silence) {
    if (silence.inquiry.unanswered() == 1) {
      log.info(
          "The {} has been silent for {} ms, and observers are asked again",
          silence.domain,
          millisOf(silence));
    }
  }

  void dismissed(DomainSilence silence) {
    log.info(
        "The {} has been silent for {} ms, but others hear it, so it gets no quick verdict",
        silence.domain,
        millisOf(silence));
  }

  void ended(DomainSilence silence) {
    String rack = silence.domain.rack;
    // In its first round only a few of the nodes were probed.
    if (silence.domain.isRack() && silence.rounds > 1 && millisOf(silence) >= longestMillis(rack)) {
      longestByRack.put(rack, new Gap(millisOf(silence), environment.nanos()));
    }
    if (silence.rounds >= DomainDetector.ROUNDS_TO_GIVE_UP) {
      log.info("The {} answers again, after {} ms", silence.domain, millisOf(silence));
    }
  }

  private long millisOf(DomainSilence silence) {
    return round.multipliedBy(silence.rounds).toMillis();
  }

  private long longestMillis(String rack) {
    Gap gap = longestByRack.get(rack);
    return gap != null && environment.since(gap.endedNanos).compareTo(GAP_SHOWN) < 0
        ? gap.millis
        : 0;
  }
}
