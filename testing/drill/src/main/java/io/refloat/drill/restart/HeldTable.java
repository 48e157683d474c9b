package io.refloat.drill.restart;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.Violations;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.StandIns;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * A table that is held from the start of the log, and the operations that queue behind the hold.
 */
final class HeldTable {
  static final int SHARDS = 16;

  private static final String TABLE = "held";
  private static final Duration DEADLINE = Duration.ofDays(1);

  private final Admin admin;
  private final StandIns servers;
  private final RandomGenerator random;
  private final List<ByteString> starts = OperationRequest.evenHexSplits(SHARDS);

  /** By rising id, and so the hold first. */
  private final List<Long> live = new ArrayList<>();

  /** Where each shard ends up if the moves run in the order of their ids. */
  private final Map<ByteString, String> destinations = new HashMap<>();

  HeldTable(Admin admin, StandIns servers, long seed) {
    this.admin = admin;
    this.servers = servers;
    this.random = new SplittableRandom(seed);
  }

  void createAndHold() throws InterruptedException {
    admin.run(OperationRequest.createTable(TABLE, List.of(Family.named("f")), starts));
    live.add(admin.submit(OperationRequest.holdTable(TABLE).withDeadline(DEADLINE)));
    Stage.await(
        "the hold has its lock",
        () -> admin.operation(live.getFirst()).getState() == Operation.State.RUNNING);
  }

  /** Queues moves until {@code count} procedures are live. */
  void growTo(int count) {
    record Move(ByteString shard, String target, CompletableFuture<Long> id) {}
    var moves = new ArrayList<Move>();
    while (live.size() + moves.size() < count) {
      ByteString shard = starts.get(random.nextInt(starts.size()));
      String target = servers.anyName(random);
      var request = OperationRequest.moveShard(TABLE, shard, target).withDeadline(DEADLINE);
      moves.add(new Move(shard, target, admin.submitAsync(request)));
    }
    moves.sort(Comparator.comparing(move -> move.id().join()));
    for (Move move : moves) {
      live.add(move.id().join());
      destinations.put(move.shard(), move.target());
    }
  }

  List<ShardInfo> shards() {
    return admin.shards(TABLE);
  }

  /** What is wrong, unless exactly ours are live, the hold has its lock, and the rest wait. */
  Optional<String> faultInQueue() {
    List<Operation> found = admin.operations(true);
    if (!found.stream().map(Operation::getId).toList().equals(live)) {
      return Optional.of(
          "the %d live procedures are not the %d that were left"
              .formatted(found.size(), live.size()));
    }
    long hold = live.getFirst();
    return found.stream()
        .filter(
            it ->
                it.getId() == hold
                    ? it.getState() != Operation.State.RUNNING
                    : !isQueuedBehind(it, hold))
        .findFirst()
        .map(
            it ->
                "operation %d is %s behind %s"
                    .formatted(it.getId(), it.getState(), it.getBlockersList()));
  }

  /** Cancels the hold, and checks that all the moves then complete, the last of each shard last. */
  void release(Violations violations) {
    admin.cancel(live.getFirst());
    for (long move : live.subList(1, live.size())) {
      Operation ended = admin.await(move);
      if (ended.getState() != Operation.State.COMPLETED) {
        violations.add("the queued operation " + move + " rolled back: " + ended.getReason());
      }
    }
    for (ShardInfo shard : shards()) {
      String due = destinations.get(shard.start());
      if (due != null && (shard.server() == null || !shard.server().getName().equals(due))) {
        violations.add("the queued moves of shard " + shard.id() + " ran out of order");
      }
    }
  }

  private static boolean isQueuedBehind(Operation operation, long hold) {
    return operation.getState() == Operation.State.QUEUED
        && operation.getBlockersList().stream()
            .anyMatch(blocker -> blocker.getOperationId() == hold && blocker.getHolds());
  }
}
