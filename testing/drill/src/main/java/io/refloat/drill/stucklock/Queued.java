package io.refloat.drill.stucklock;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.Violations;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The splits, merges and moves that wait behind the stuck procedure. */
final class Queued {
  private static final Duration DEADLINE = Duration.ofHours(1);
  private static final int SUBMITTED_AT_ONCE = 500;

  private final Admin admin;
  private final String table;
  private final int shardsBefore;
  private final List<Submitted> all = new ArrayList<>();

  /** {@code shardsGained} is what it does to the number of shards, if it completes. */
  private record Submitted(CompletableFuture<Long> id, int shardsGained) {}

  Queued(Admin admin, String table) {
    this.admin = admin;
    this.table = table;
    this.shardsBefore = admin.shards(table).size();
  }

  void submit(int count, List<String> servers, RandomGenerator random) {
    ByteString lastShard = admin.shards(table).getLast().start();
    while (all.size() < count) {
      ByteString key = ByteString.copyFromUtf8(HexFormat.of().toHexDigits(random.nextLong()));
      if (ByteString.unsignedLexicographicalComparator().compare(key, lastShard) >= 0) {
        continue; // which has no next shard to merge with
      }
      int shardsGained = random.nextInt(-1, 2);
      OperationRequest request =
          switch (shardsGained) {
            case 1 -> OperationRequest.splitShard(table, key);
            case -1 -> OperationRequest.mergeShards(table, key);
            default ->
                OperationRequest.moveShard(table, key, servers.get(random.nextInt(servers.size())));
          };
      all.add(new Submitted(admin.submitAsync(request.withDeadline(DEADLINE)), shardsGained));
      if (all.size() % SUBMITTED_AT_ONCE == 0 || all.size() == count) {
        all.forEach(each -> each.id().join());
      }
    }
  }

  /** How many of them the coordinator lists as queued. */
  long stillQueued() {
    Set<Long> ours = new HashSet<>(all.stream().map(each -> each.id().join()).toList());
    return admin.operations(true).stream()
        .filter(it -> ours.contains(it.getId()) && it.getState() == Operation.State.QUEUED)
        .count();
  }

  /** Checks that all have ended, each whole or not at all, and returns how many completed. */
  int checkEnded(Violations violations) {
    int completed = 0;
    int expected = shardsBefore;
    for (Submitted each : all) {
      Operation operation = admin.operation(each.id().join());
      if (!Admin.hasEnded(operation)) {
        violations.add("operation " + operation.getId() + " is still " + operation.getState());
      } else if (operation.getState() == Operation.State.COMPLETED) {
        completed++;
        expected += each.shardsGained();
      }
    }
    List<ShardInfo> shards = admin.shards(table);
    if (shards.size() != expected) {
      violations.add("the outcomes add up to " + expected + " shards, not " + shards.size());
    }
    return completed;
  }
}
