package io.refloat.drill.fleet;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.stage.Stage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A small table, with operations queued behind a hold on it until it is released. */
final class HeldTable {
  private static final String NAME = "held";
  private static final Duration DEADLINE = Duration.ofHours(1);
  private static final int AT_ONCE = 200;

  private final Admin admin;
  private final long hold;

  HeldTable(Admin admin, int queued) {
    this.admin = admin;
    admin.run(OperationRequest.createTable(NAME, List.of(Family.named("f")), List.of()));
    hold = admin.submit(OperationRequest.holdTable(NAME).withDeadline(DEADLINE));
    // First in the queue, so that the others are refused and leave nothing behind.
    admin.submit(OperationRequest.dropTable(NAME).withDeadline(DEADLINE));
    for (List<Integer> batch :
        Lists.partition(IntStream.range(1, queued).boxed().toList(), AT_ONCE)) {
      batch.stream().map(this::submitSplit).toList().forEach(CompletableFuture::join);
    }
  }

  void release() throws InterruptedException {
    admin.cancel(hold);
    Stage.await("the queue is empty", () -> admin.status().getQueuedOperations() == 0);
  }

  private CompletableFuture<Long> submitSplit(int number) {
    var key = ByteString.copyFromUtf8("key " + number);
    return admin.submitAsync(OperationRequest.splitShard(NAME, key).withDeadline(DEADLINE));
  }
}
