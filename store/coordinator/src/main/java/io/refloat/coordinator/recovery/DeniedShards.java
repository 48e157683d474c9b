package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.DeathCause;
import io.refloat.coordinator.detection.Evictions;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks each inherited server, once in a term, whether it has every shard that the state has open
 * there. It lacks one if the record of a close is lost, and {@link LostAssignments} could not make
 * up for that. Its eviction brings the shard back. For the core's thread.
 *
 * <p>Either way a loss is listed. A shard that was discarded lacks only rows that were to be
 * deleted. Any other may have had a later owner, whose writes would be missing, so the eviction
 * waits until an operator has given them up.
 */
final class DeniedShards {
  private static final int SERVERS_PER_TICK = 8;

  private record Denial(Set<Long> closed, Set<Long> discarded) {}

  private final Term term;
  private final Evictions evictions;
  private final Deque<IncarnationId> unasked = new ArrayDeque<>();
  private final Map<IncarnationId, Denial> denials = new LinkedHashMap<>();

  DeniedShards(Term term, Evictions evictions) {
    this.term = term;
    this.evictions = evictions;
  }

  void inherit(IncarnationId server) {
    unasked.add(server);
  }

  /** Only for when nothing is being mended. */
  void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    for (int i = 0; i < SERVERS_PER_TICK && !unasked.isEmpty(); i++) {
      ask(transaction.state(), unasked.remove());
    }
    denials.entrySet().removeIf(it -> settle(transaction, it.getKey(), it.getValue()));
  }

  private void ask(ClusterState state, IncarnationId server) {
    List<Long> open = openEpochsOn(state, server);
    if (open.isEmpty()) {
      return;
    }
    term.call(
        state.servers().get(server),
        HostingGrpc.getCommandMethod(),
        CommandRequest.newBuilder().setTo(term.addressee(server)).addAllOpenEpochs(open).build(),
        term.timeouts().call(),
        (transaction, answer) -> {
          if (answer instanceof CallResult.Replied(CommandReply reply)) {
            denials.put(
                server,
                new Denial(
                    Set.copyOf(reply.getClosedEpochsList()),
                    Set.copyOf(reply.getDiscardedEpochsList())));
          } else {
            transaction.after(term.timeouts().giveUp(), _ -> unasked.add(server));
          }
        });
  }

  /**
   * False while an operator is awaited. An epoch that was open before the question and is open
   * still was never ordered to close, so no delay can make a denial false.
   */
  private boolean settle(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      Denial denial) {
    List<Long> denied =
        openEpochsOn(transaction.state(), server).stream()
            .filter(it -> denial.closed().contains(it) || denial.discarded().contains(it))
            .toList();
    boolean awaitsOperator = false;
    for (long epoch : denied) {
      if (denial.closed().contains(epoch)) {
        awaitsOperator |= ReceiptChecker.report(transaction, "assignments/after-" + epoch);
      } else {
        ReceiptChecker.report(transaction, "assignments/discarded-" + epoch);
      }
    }
    if (!awaitsOperator && !denied.isEmpty()) {
      evictions.evict(transaction, server, DeathCause.DENIED_SHARD, "epoch " + denied.getFirst());
    }
    return !awaitsOperator;
  }

  private static List<Long> openEpochsOn(ClusterState state, IncarnationId server) {
    if (!state.servers().isLiving(server)) {
      return List.of();
    }
    return state.shardsOn(server).stream()
        .map(state::shard)
        .filter(shard -> shard.phase() == Phase.OPEN)
        .map(shard -> shard.epoch().value())
        .toList();
  }
}
