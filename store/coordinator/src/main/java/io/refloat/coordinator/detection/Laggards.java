package io.refloat.coordinator.detection;

import static java.util.Comparator.comparingLong;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.StragglerRule;
import io.refloat.protocol.TimeWire;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Picks the servers that may be slow. It takes seconds to prove that, and on shared hosts the proof
 * is soon out of date. But the slowest heir or splitter sets a blackout, and doing without a few
 * costs next to nothing. See journal/decisions/heirs-on-a-noisy-cluster.md.
 */
public final class Laggards {
  private static final long LEAST_SUSPICIOUS_NANOS = Duration.ofMillis(5).toNanos();
  private static final int TIMES_THE_MEDIAN = 3;

  /** More, with those that are known to be slow, would put too much on the rest. */
  private static final int SERVERS_PER_LAGGARD = 4;

  private Laggards() {}

  /** Those whose heartbeats tell of far longer waits than the others', the worst first. */
  public static List<ServerState> byHeartbeats(
      List<ServerState> servers, FailureDetector detector) {
    long usual =
        StragglerRule.median(
            servers.stream().mapToLong(it -> detector.usualDelayOf(it.incarnation())));
    long least = LEAST_SUSPICIOUS_NANOS + TIMES_THE_MEDIAN * usual;
    return servers.stream()
        .filter(it -> detector.usualDelayOf(it.incarnation()) >= least)
        .sorted(
            comparingLong((ServerState it) -> detector.usualDelayOf(it.incarnation())).reversed())
        .toList();
  }

  /** Those, and the neighbours of the slow, since a host robs all of a machine's processes. */
  static Set<IncarnationId> among(List<ServerState> live, FailureDetector detector) {
    List<ServerState> rest =
        live.stream().filter(it -> !detector.isSlow(it.incarnation())).toList();
    Set<String> slowMachines =
        live.stream()
            .filter(it -> detector.isSlow(it.incarnation()))
            .map(Laggards::machineOf)
            .collect(Collectors.toSet());
    int room = live.size() / SERVERS_PER_LAGGARD - (live.size() - rest.size());
    return Stream.concat(
            byHeartbeats(rest, detector).stream(),
            rest.stream().filter(it -> slowMachines.contains(machineOf(it))))
        .map(ServerState::incarnation)
        .distinct()
        .limit(Math.max(room, 0))
        .collect(Collectors.toSet());
  }

  private static String machineOf(ServerState server) {
    return TimeWire.machine(server.address().host(), server.rack());
  }
}
