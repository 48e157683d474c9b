package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableId;
import io.refloat.environment.Backoff;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.PackedOpen;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Builds the requests that carry commands, whether those were planned and go in a wave ahead of the
 * state, or fell due and go alone. An instance is for one turn of the core.
 */
final class CommandRequests {
  /** Short, so that one slow command does not keep back the news of the others. */
  private static final Backoff HOLD = new Backoff(Duration.ofMillis(50), Duration.ofMillis(100));

  /** How an open names its shard's files. */
  enum Files {
    LOCATED,
    /** If they can be. The heir finds them by its owner's manifest. */
    PACKED,
    /** They are too many, and the server asks for them. */
    UNLISTED
  }

  private final ClusterState state;
  private final WalSplitPlanner tails;
  private final Map<IncarnationId, DeadLog> described = new HashMap<>();

  CommandRequests(ClusterState state, WalSplitPlanner tails) {
    this.state = state;
    this.tails = tails;
  }

  /** Takes in a log whose fence is not in the state yet. */
  CommandRequests knowing(FencedWalState log) {
    described.put(log.server(), tails.describe(state, log));
    return this;
  }

  /** The part that does not depend on the server, with the logs that its opens refer to. */
  CommandRequest.Builder heading(int earlierCalls, Collection<IncarnationId> deadServers) {
    var request =
        CommandRequest.newBuilder()
            .setSteps(state.time().steps().count())
            .setWaitMillis((int) HOLD.after(earlierCalls + 1).toMillis());
    for (IncarnationId dead : deadServers) {
      request.addDeadLogs(
          described.computeIfAbsent(
              dead, _ -> tails.describe(state, state.deadLog(dead).orElseThrow())));
    }
    return request;
  }

  /** Adds the part for one server, but for the commands themselves. For any thread. */
  static CommandRequest.Builder address(
      CommandRequest.Builder request,
      Addressee to,
      List<ShardState> shards,
      Function<TableId, TableDescriptor> schemas) {
    shards.stream()
        .map(ShardState::table)
        .distinct()
        .forEach(it -> request.addSchemas(StateWire.schemaToServe(schemas.apply(it))));
    return request.setTo(to);
  }

  /** With no epoch. For any thread. */
  static ShardCommand.Builder open(ShardState shard, Files files) {
    var command = ShardCommand.newBuilder().setShardId(shard.id().value());
    if (files == Files.UNLISTED) {
      return command.setOpenUnlisted(StateWire.open(shard, List.of()));
    }
    Optional<PackedOpen> packed =
        files == Files.PACKED ? StateWire.packedOpen(shard) : Optional.empty();
    return packed
        .map(command::setPackedOpen)
        .orElseGet(() -> command.setOpen(StateWire.open(shard)));
  }
}
