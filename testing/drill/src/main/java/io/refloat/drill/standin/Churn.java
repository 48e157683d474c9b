package io.refloat.drill.standin;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A table whose shards are moved, split, merged, flushed and compacted as fast as the coordinator
 * allows.
 */
public final class Churn {
  public static final String TABLE = "busy";

  private static final ByteString MIDDLE = ByteString.copyFromUtf8("8");

  private final Admin admin;
  private final StandIns servers;
  private final int reportsPerRound;
  private final SplittableRandom seeds;
  private final List<ByteString> starts;
  private final LongAdder acknowledged = new LongAdder();
  private int probes;

  /** After each move, or split and merge, {@code reportsPerRound} other shards report a file. */
  public Churn(Admin admin, StandIns servers, int shards, int reportsPerRound, long seed) {
    this.reportsPerRound = reportsPerRound;
    this.admin = admin;
    this.servers = servers;
    this.seeds = new SplittableRandom(seed);
    this.starts = OperationRequest.evenHexSplits(shards);
  }

  public void createTable() {
    run(OperationRequest.createTable(TABLE, List.of(Family.named("f")), starts));
  }

  /** How many shards the table has while nothing runs. */
  public int shards() {
    return starts.size() + 1 + probes;
  }

  /** The operations that have completed, and the reports that were recorded. */
  public long acknowledged() {
    return acknowledged.sum();
  }

  /** Works until {@code enough}, and returns when every operation has completed. */
  public void runUntil(int workers, BooleanSupplier enough)
      throws InterruptedException, ExecutionException {
    int count = Math.min(workers, starts.size());
    var crew = new ArrayList<Future<?>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < count; i++) {
        List<ByteString> own =
            starts.subList(i * starts.size() / count, (i + 1) * starts.size() / count);
        RandomGenerator random = seeds.split();
        crew.add(threads.submit(() -> work(own, random, enough)));
      }
    }
    for (Future<?> worker : crew) {
      worker.get();
    }
  }

  /** Splits the first shard, which nothing else touches, and returns when that has completed. */
  public void probe() {
    run(OperationRequest.splitShard(TABLE, ByteString.copyFromUtf8("!" + ++probes)));
  }

  private void work(List<ByteString> own, RandomGenerator random, BooleanSupplier enough) {
    while (!enough.getAsBoolean()) {
      ByteString start = own.get(random.nextInt(own.size()));
      if (random.nextInt(3) == 0) {
        run(OperationRequest.splitShard(TABLE, start.concat(MIDDLE)));
        run(OperationRequest.mergeShards(TABLE, start));
      } else {
        run(OperationRequest.moveShard(TABLE, start, servers.anyName(random)));
      }
      for (int i = 0; i < reportsPerRound; i++) {
        acknowledged.add(servers.reportOne(random));
      }
    }
  }

  private void run(OperationRequest request) {
    admin.run(request);
    acknowledged.increment();
  }
}
