package io.refloat.coordinator.assignment;

import com.google.common.collect.Iterables;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Tells heirs how to read each dead log. Every heir reads a short tail itself. A few survivors take
 * the stretches of a long one in turn, so that each is read once however many heirs there are.
 *
 * <p>The servers of a rack share out the servers of the other racks, so a lost rack's splitting
 * falls evenly on all survivors. The shares follow from names and racks alone: a successor tells
 * heirs the same, even before it has heard from anyone. Only the work saved depends on that.
 */
public final class WalSplitPlanner {
  /** With fewer, the loss of a single server would wait for them. */
  private static final int FEWEST_SPLITTERS = 12;

  /** Each is one more connection for every heir. */
  private static final int MOST_SPLITTERS = 32;

  /** Servers with like names tend to share a machine, so a log's splitters should not have such. */
  private static final Comparator<ServerState> SCATTERED =
      Comparator.comparingInt(server -> server.name().hashCode() * 0x9E3779B9);

  private final Predicate<ServerState> maySplit;
  private final long shortTailBytes;

  // The servers as they last were, by name and scattered. A rack's logs ask 80 times in a blackout.
  private List<ServerState> byName = List.of();
  private List<ServerState> scattered = List.of();

  public WalSplitPlanner(FailureDetector detector, long shortTailBytes) {
    this(
        it -> !detector.isSuspect(it.incarnation()) && !detector.mayBeSlow(it.incarnation()),
        shortTailBytes);
  }

  WalSplitPlanner(Predicate<ServerState> maySplit, long shortTailBytes) {
    this.maySplit = maySplit;
    this.shortTailBytes = shortTailBytes;
  }

  /** All that an heir needs in order to find its edits in a dead log. */
  io.refloat.protocol.control.DeadLog describe(ClusterState state, FencedWalState log) {
    IncarnationId dead = log.server();
    List<ServerState> splitters =
        log.tailBytes() <= shortTailBytes || log.isHandover() ? List.of() : splittersOf(state, log);
    var message = StateWire.deadLog(log, splitters).toBuilder();
    state
        .manifests()
        .of(dead)
        .map(last -> StateWire.place(last.place()))
        .ifPresent(message::setManifest);
    message.setHasHoles(log.hasHoles()).addAllLostRuns(log.lostRuns());
    if (!log.lostRuns().isEmpty()) {
      message
          .getSurvivingRunsBuilder()
          .addAllNumbers(
              state.manifests().of(dead).orElseThrow().files().stream()
                  .filter(file -> !log.lostRuns().contains(file))
                  .toList());
    }
    return message.build();
  }

  private List<ServerState> splittersOf(ClusterState state, FencedWalState log) {
    List<ServerState> all = scatter(state.servers().latest());
    // A log may outlast the record of its server, whose rack is then of no account.
    String rack = state.servers().find(log.server()).map(ServerState::rack).orElse("");
    String name = state.servers().find(log.server()).map(ServerState::name).orElse("");
    List<ServerState> ring = ringOutside(rack, all);
    if (ring.stream().noneMatch(this::isFit)) {
      return List.of();
    }
    List<ServerState> mates = all.stream().filter(server -> server.rack().equals(rack)).toList();
    long place = mates.stream().filter(mate -> mate.name().compareTo(name) < 0).count();
    int shares = Math.max(mates.size(), 1);
    int first = (int) (place * ring.size() / shares);
    int share = Math.ceilDiv(ring.size(), shares);
    // Whole shares, or some survivors would split for more logs than others.
    int wanted = Math.min(share * Math.ceilDiv(FEWEST_SPLITTERS, share), MOST_SPLITTERS);
    int count = Math.min(wanted, Math.min(ring.size(), log.tail().size()));
    return IntStream.range(first, first + count).mapToObj(i -> firstFit(ring, i)).toList();
  }

  private List<ServerState> scatter(Collection<ServerState> latest) {
    if (!Iterables.elementsEqual(latest, byName)) {
      byName = List.copyOf(latest);
      scattered = latest.stream().sorted(SCATTERED).toList();
    }
    return scattered;
  }

  /** With the dead too, so that one more death changes nobody else's place. */
  private List<ServerState> ringOutside(String rack, List<ServerState> all) {
    List<ServerState> others = all.stream().filter(server -> !server.rack().equals(rack)).toList();
    return others.stream().anyMatch(this::isFit) ? others : all;
  }

  /** The next takes the place of one that is lost, so that all others keep their stretches. */
  private ServerState firstFit(List<ServerState> ring, int from) {
    int index = from;
    while (!isFit(ring.get(index % ring.size()))) {
      index++;
    }
    return ring.get(index % ring.size());
  }

  private boolean isFit(ServerState server) {
    return !server.isDead() && maySplit.test(server);
  }
}
