package io.refloat.coordinator.api;

import io.grpc.Status;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.admin.CutShardReply;
import io.refloat.protocol.admin.CutShardRequest;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds keys that cut a shard into parts of about equal bytes, for programs that read it in
 * parallel. Any keys are safe for that, so a shard that cannot be asked just now gets none.
 */
public final class ShardCutter {
  private record Question(Address server, ChooseSplitKeyRequest request) {}

  private final Term term;

  public ShardCutter(Term term) {
    this.term = term;
  }

  public CompletableFuture<CutShardReply> cut(CutShardRequest request) {
    String table = OperationParser.name("table", request.getTable());
    RowKey key = OperationParser.key(request.getKey());
    if (request.getParts() < 2 || request.getParts() > Limits.MAX_SHARD_PARTS) {
      throw new IllegalArgumentException(
          "a shard is cut into 2 to " + Limits.MAX_SHARD_PARTS + " parts");
    }
    return term.engine()
        .transact(view -> question(view.state(), table, key, request.getParts()))
        .thenCompose(
            question ->
                question
                    .map(this::ask)
                    .orElse(CompletableFuture.completedFuture(CutShardReply.getDefaultInstance())));
  }

  private Optional<Question> question(ClusterState state, String name, RowKey key, int parts) {
    TableState table =
        state
            .tableNamed(name)
            .filter(it -> it.stage() == TableState.Stage.SERVING)
            .orElseThrow(
                Status.NOT_FOUND.withDescription("there is no table '" + name + "'")
                    ::asRuntimeException);
    ShardState shard = state.shard(table.shardHolding(key));
    if (shard.phase() != Phase.OPEN) {
      return Optional.empty();
    }
    var request =
        ChooseSplitKeyRequest.newBuilder()
            .setTo(term.addressee(shard.server()))
            .setShardId(shard.id().value())
            .setParts(parts);
    return Optional.of(
        new Question(state.servers().get(shard.server()).address(), request.build()));
  }

  private CompletableFuture<CutShardReply> ask(Question question) {
    return term.network()
        .call(
            question.server(),
            HostingGrpc.getChooseSplitKeyMethod(),
            question.request(),
            term.timeouts().call())
        .exceptionally(_ -> ChooseSplitKeyReply.getDefaultInstance())
        .thenApply(reply -> CutShardReply.newBuilder().addAllKeys(reply.getCutsList()).build());
  }
}
