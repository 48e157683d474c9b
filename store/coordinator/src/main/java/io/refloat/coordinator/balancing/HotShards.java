package io.refloat.coordinator.balancing;

import static java.util.Comparator.comparingInt;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.placement.LoadRanking.ShardRate;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a shard that has more than a server's share of the load into many parts at once, and spreads
 * those. Merely busy shards are left to the {@link SplitPlanner}, which waits minutes. It uses
 * ordinary splits and moves, so a new coordinator that knows nothing of this finds whole shards. It
 * spreads one shard at a time, and belongs to the core's thread.
 */
final class HotShards {
  private static final Logger log = LoggerFactory.getLogger(HotShards.class);

  private static final double TIMES_A_SERVERS_LOAD = 1.5;
  private static final int TIMES_THE_SPLIT_RATE = 2;
  private static final int MOST_PARTS = 16;

  /** Each look takes a sample of its keys, and two in turn must agree on the cuts. */
  private static final int LOOKS_PER_ROUND = 4;

  /** Four halve it into the most parts, and the rest are for splits that failed. */
  private static final int MOST_WAVES = 8;

  private static final int MOST_ASKED = 4;

  /**
   * A shard that is being spread.
   *
   * @param starts of its parts, ascending, with its own first
   * @param rateEach requests a second
   */
  private record Spread(ShardState shard, List<RowKey> starts, double rateEach) {}

  private final Term term;
  private final BalancerSettings settings;
  private final ReportedLoads loads;
  private final ProposalQueue queue;
  private final Set<ShardId> asked = new HashSet<>();
  private @Nullable Spread spread;
  private int waves;
  private long lookedNanos;

  /** Until then the servers' reports may not show the last spread. */
  private long reportedNanos;

  HotShards(Term term, BalancerSettings settings, ReportedLoads loads, ProposalQueue queue) {
    this.term = term;
    this.settings = settings;
    this.loads = loads;
    this.queue = queue;
    lookedNanos = term.nanos();
    reportedNanos = lookedNanos;
  }

  /** What has been submitted goes on. */
  void stop() {
    spread = null;
    queue.dropWaiting(ProposalReason.HOT_SHARD);
  }

  /**
   * Called often.
   *
   * @param servers gives those that may take shards
   */
  void tick(ClusterState state, Supplier<List<ServerState>> servers) {
    if (queue.pending(ProposalReason.HOT_SHARD) > 0) {
      return;
    }
    if (spread != null) {
      goOn(state, spread, servers);
    } else if (term.nanos() - lookedNanos >= settings.round().toNanos() / LOOKS_PER_ROUND
        && term.nanos() - reportedNanos >= 0) {
      lookedNanos = term.nanos();
      look(state, servers.get());
    }
  }

  private void look(ClusterState state, List<ServerState> servers) {
    if (servers.size() < 2 || !SplitPlanner.hasRoom(state.shards().size(), servers.size())) {
      return;
    }
    double mean =
        servers.stream().mapToLong(it -> loads.rateOf(it.incarnation())).average().orElse(0);
    double least =
        Math.max(TIMES_A_SERVERS_LOAD * mean, (double) TIMES_THE_SPLIT_RATE * settings.splitRate());
    loads.ranking().busiestShards().stream()
        .filter(it -> it.requestsPerSecond() > least)
        .sorted(comparingInt(ShardRate::requestsPerSecond).reversed())
        .limit(MOST_ASKED)
        .flatMap(it -> state.findShard(it.shard()).stream())
        .filter(shard -> shard.isSettled() && loads.rateOf(shard) > least)
        .forEach(shard -> ask(state, shard, Math.min(servers.size(), MOST_PARTS)));
  }

  private void ask(ClusterState state, ShardState shard, int mostParts) {
    if (!asked.add(shard.id())) {
      return;
    }
    long rate = loads.rateOf(shard);
    var request =
        ChooseSplitKeyRequest.newBuilder()
            .setTo(term.addressee(shard.server()))
            .setShardId(shard.id().value())
            .setByLoad(true)
            .setParts((int) Math.min(rate / settings.splitRate(), mostParts));
    term.call(
        state.servers().get(shard.server()),
        HostingGrpc.getChooseSplitKeyMethod(),
        request.build(),
        term.timeouts().giveUp(),
        (_, answer) -> {
          asked.remove(shard.id());
          if (spread == null && answer instanceof CallResult.Replied(ChooseSplitKeyReply reply)) {
            begin(shard, rate, reply);
          }
        });
  }

  private void begin(ShardState shard, long rate, ChooseSplitKeyReply reply) {
    var starts = new ArrayList<>(List.of(shard.range().start()));
    reply.getCutsList().stream()
        .map(StateWire::key)
        .filter(key -> SplitPlanner.isInside(key, shard))
        .distinct()
        .sorted()
        .forEach(starts::add);
    if (starts.size() > 1) {
      log.info(
          "{} has {} requests a second, and is cut into {} parts", shard.id(), rate, starts.size());
      spread = new Spread(shard, starts, (double) rate / starts.size());
      waves = 0;
    }
  }

  /** Halves each piece that still has a cut in it. Once none has, the parts go their ways. */
  private void goOn(ClusterState state, Spread current, Supplier<List<ServerState>> servers) {
    List<ServerState> targets = servers.get();
    TableState table = state.findTable(current.shard.table()).orElse(null);
    if (table == null || table.stage() != TableState.Stage.SERVING || targets.isEmpty()) {
      spread = null;
      return;
    }
    Map<ShardId, List<RowKey>> cutsByPiece = new LinkedHashMap<>();
    for (RowKey start : current.starts.subList(1, current.starts.size())) {
      ShardState piece = state.shard(table.shardHolding(start));
      if (!piece.range().start().equals(start)) {
        cutsByPiece.computeIfAbsent(piece.id(), _ -> new ArrayList<>()).add(start);
      }
    }
    if (cutsByPiece.isEmpty() || ++waves > MOST_WAVES) {
      spread = null;
      reportedNanos = term.nanos() + settings.round().toNanos();
      moveApart(state, table, current, targets);
      return;
    }
    cutsByPiece.forEach(
        (id, cuts) -> {
          ShardState piece = state.shard(id);
          var split = new SplitShard(table.name(), cuts.get(cuts.size() / 2));
          queue.add(new Proposal(ProposalReason.HOT_SHARD, split, List.of(piece), piece.server()));
        });
  }

  /** Each part goes to the server that has least load by then, which may be where it is. */
  private void moveApart(
      ClusterState state, TableState table, Spread current, List<ServerState> servers) {
    Map<IncarnationId, Double> load = new HashMap<>();
    servers.forEach(it -> load.put(it.incarnation(), (double) loads.rateOf(it.incarnation())));
    List<ShardState> parts = partsOf(state, table, current);
    load.replace(current.shard.server(), loadBeside(state, current.shard.server(), parts));
    Comparator<ServerState> byLoad =
        Comparator.comparingDouble(it -> load.getOrDefault(it.incarnation(), 0.0));
    for (ShardState part : parts) {
      ServerState target = Collections.min(servers, byLoad);
      load.merge(target.incarnation(), current.rateEach, Double::sum);
      if (!target.incarnation().equals(part.server())) {
        queue.add(Proposal.move(ProposalReason.HOT_SHARD, table.name(), part, target));
      }
    }
  }

  /** Its last report may have the shard whole, or in pieces. */
  private double loadBeside(ClusterState state, IncarnationId server, List<ShardState> parts) {
    return state.shardsOn(server).stream()
        .map(state::shard)
        .filter(shard -> parts.stream().noneMatch(part -> part.id().equals(shard.id())))
        .mapToLong(loads::rateOf)
        .sum();
  }

  private static List<ShardState> partsOf(ClusterState state, TableState table, Spread current) {
    return current.starts.stream().map(table::shardHolding).distinct().map(state::shard).toList();
  }
}
