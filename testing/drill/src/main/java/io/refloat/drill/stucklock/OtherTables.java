package io.refloat.drill.stucklock;

import static com.google.protobuf.ByteString.copyFromUtf8;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.history.Workers;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Takes other tables through their whole lives, and times each operation. All must complete. */
final class OtherTables {
  private static final int AT_ONCE = 4;

  private final Admin admin;
  private final List<String> servers;
  private final Histogram nanos = new ConcurrentHistogram(3);

  OtherTables(Admin admin, List<String> servers) {
    this.admin = admin;
    this.servers = servers;
  }

  void run(String namePrefix, int lives) throws InterruptedException {
    Workers.run(
        Environment.system(),
        "other-table",
        AT_ONCE,
        AT_ONCE,
        i -> liveAgainAndAgain(namePrefix + "-other-" + i, lives));
  }

  long count() {
    return nanos.getTotalCount();
  }

  Duration p99() {
    return Duration.ofNanos(nanos.getValueAtPercentile(99));
  }

  private void liveAgainAndAgain(String table, int lives) {
    for (int life = 0; life < lives; life++) {
      timed(
          OperationRequest.createTable(
              table, List.of(Family.named("f")), OperationRequest.evenHexSplits(2)));
      timed(OperationRequest.splitShard(table, copyFromUtf8("4")));
      timed(OperationRequest.moveShard(table, copyFromUtf8("4"), anotherServer(table, life)));
      timed(OperationRequest.mergeShards(table, copyFromUtf8("4")));
      timed(OperationRequest.alterTable(table, List.of(Family.named("g")), List.of()));
      timed(OperationRequest.dropTable(table));
    }
  }

  private String anotherServer(String table, int life) {
    var others = new ArrayList<>(servers);
    var owner = admin.shards(table).get(1).server();
    others.removeIf(name -> owner != null && name.equals(owner.getName()));
    return others.get(life % others.size());
  }

  private void timed(OperationRequest request) {
    long start = System.nanoTime();
    admin.run(request);
    nanos.recordValue(System.nanoTime() - start);
  }
}
