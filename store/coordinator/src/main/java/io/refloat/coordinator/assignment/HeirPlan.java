package io.refloat.coordinator.assignment;

import io.refloat.coordinator.assignment.CommandRequests.Files;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.wave.Answer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * What is to become of one server's shards if it is dead. It is only advice until a record follows
 * it, and holds for just one {@linkplain ClusterState#revisionOf revision} of those shards.
 *
 * @param sharesOfLog for each of its shards, in order of id
 * @param earlierLogs those of former owners, to which some of the shards still refer
 * @param parts they leave out the shards that are quarantined or that an operation is working on
 */
record HeirPlan(
    List<Long> sharesOfLog, Set<TableId> tables, Set<IncarnationId> earlierLogs, List<Part> parts) {
  /**
   * One heir's shards, each with its reference to the dead log.
   *
   * @param draft the name under which their opens are sent ahead
   * @param isPacked whether the heir can find their files without locators
   * @param receipt the heir's answer to the draft
   */
  record Part(
      ServerState owner,
      ServerState heir,
      List<ShardId> ids,
      List<ShardState> shards,
      long draft,
      boolean isPacked,
      CompletableFuture<Answer> receipt) {
    /** Returns whether the heir has the draft. If not, none is sent any more. */
    boolean endDraft() {
      receipt.complete(Answer.getDefaultInstance());
      return receipt.state() == Future.State.SUCCESS
          && receipt.resultNow().getPrepare().getKeepsDraft();
    }

    /** With no epochs. */
    List<ShardCommand> opens() {
      Files files = isPacked ? Files.PACKED : Files.LOCATED;
      return shards.stream().map(it -> CommandRequests.open(it, files).build()).toList();
    }
  }
}
