package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.server.life.Counters;
import io.refloat.server.life.Lifetime;
import io.refloat.shard.Opening;
import io.refloat.shard.Shard;
import io.refloat.shard.ShardContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens shards in parallel. Those with much to replay queue apart from the rest, so a quiet shard
 * never waits behind them. Replay computes for long, so it runs on dedicated threads, where it
 * cannot hold up the requests of the shards that are serving.
 */
public final class Opener {
  private static final Logger log = LoggerFactory.getLogger(Opener.class);

  private static final long LONG_REPLAY_BYTES = 16 << 20;
  private static final Duration LOOK_FOR_MEMORY_EVERY = Duration.ofMillis(20);

  private final ShardContext context;
  private final MemoryGauge memory;
  private final Lifetime lifetime;
  private final Environment environment;
  private final Counters counters;
  private final Semaphore shortOpens = new Semaphore(16, true);
  private final Semaphore longOpens = new Semaphore(4, true);

  public Opener(ShardContext context, MemoryGauge memory, Lifetime lifetime, Counters counters) {
    this.context = context;
    this.memory = memory;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.counters = counters;
  }

  /** Returns at once. The shard ends up serving, or gone. */
  void open(HostedShard shard) {
    Semaphore turns = shard.ledger().pieceBytes() > LONG_REPLAY_BYTES ? longOpens : shortOpens;
    lifetime.start(
        "queue-to-open",
        () -> {
          turns.acquire();
          lifetime.startDedicated(
              "open-shard",
              () -> {
                try {
                  loadWhenThereIsRoom(shard);
                } finally {
                  turns.release();
                }
              });
        });
  }

  private void loadWhenThereIsRoom(HostedShard shard) throws InterruptedException {
    long pieceBytes = shard.ledger().pieceBytes();
    if (pieceBytes == 0) {
      load(shard, 0);
      return;
    }
    while (!shard.isLeaving()) {
      long promise = memory.promiseForReplay(pieceBytes);
      if (promise > 0) {
        load(shard, promise);
        memory.settle(promise);
        return;
      }
      environment.sleep(LOOK_FOR_MEMORY_EVERY);
    }
  }

  private void load(HostedShard shard, long replayMemoryBytes) {
    Assignment given = shard.assignment();
    var opening =
        new Opening(
            given.epoch(),
            given.range(),
            given.files(),
            given.pieces(),
            List.of(),
            replayMemoryBytes);
    try {
      shard.load(Shard.open(context, opening, shard.newShardHost(), shard::isLeaving));
    } catch (RuntimeException e) {
      // Nothing else has seen the shard yet, so whatever went wrong is dropped with it.
      if (!shard.isLeaving() && !lifetime.isOver()) {
        log.warn("Could not open {} at {}: {}", shard.id(), shard.epoch(), e.toString());
      }
      shard.abandon(e.toString());
      return;
    }
    counters.editsReplayed().add(shard.ledger().pieceEdits());
    long wait = given.serveFromNanos() - environment.nanos();
    if (wait > 0) {
      environment.after(Duration.ofNanos(wait), shard::serve);
    } else {
      shard.serve();
    }
  }
}
