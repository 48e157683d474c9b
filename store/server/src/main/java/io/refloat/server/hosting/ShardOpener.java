package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.recovery.RecoveryContext;
import io.refloat.server.recovery.ReplaySources;
import io.refloat.server.recovery.UnflushedEdits;
import io.refloat.shard.OpenSpec;
import io.refloat.shard.Shard;
import io.refloat.shard.ShardContext;
import io.refloat.shard.model.ReplaySource;
import io.refloat.shard.run.WalBackedFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens shards in parallel. Those with much to replay queue apart from the rest, so a quiet shard
 * never waits behind them. Replay computes for long, so it runs on dedicated threads, where it
 * cannot hold up the requests of the shards that are serving.
 */
public final class ShardOpener {
  private static final Logger log = LoggerFactory.getLogger(ShardOpener.class);

  /** About a millisecond's work, which is not worth a thread. */
  private static final long BRIEF_REPLAY_BYTES = 128 << 10;

  /** What its history may take without reserving it. All the rest is counted. */
  private static final long HEAP_PER_BRIEF_OPEN = 512 << 10;

  private static final long LONG_REPLAY_BYTES = 2 << 20;

  /** A thread that waits takes some 5 KB of heap, and an heir may be given 10,000 shards. */
  private static final int THREADS = 400;

  private final ShardContext context;
  private final MemtableAccounting memory;
  private final RecoveryContext heir;
  private final WalBackedFiles rebuilt;
  private final CacheWarmer warmer;
  private final Lifetime lifetime;
  private final Environment environment;
  private final ServerCounters counters;
  private final ShardPreparer preparer;
  private final Duration longestHold;
  private final Semaphore earlyThreads = new Semaphore(THREADS);
  private final Semaphore laterThreads = new Semaphore(THREADS, true);
  private final Semaphore briefOpens;
  private final Semaphore shortOpens = new Semaphore(16, true);
  private final Semaphore longOpens = new Semaphore(4, true);

  public ShardOpener(
      ShardContext context,
      MemtableAccounting memory,
      RecoveryContext heir,
      CacheWarmer warmer,
      long rebuiltBytes,
      Timeouts timeouts) {
    preparer = new ShardPreparer(context, heir);
    // Held requests use up their clients' credit, which those to other shards need too.
    longestHold = timeouts.late().dividedBy(2);
    briefOpens =
        new Semaphore(
            Math.clamp(memory.passBytes() / HEAP_PER_BRIEF_OPEN, 16, Integer.MAX_VALUE), true);
    this.warmer = warmer;
    this.context = context;
    this.memory = memory;
    this.heir = heir;
    this.rebuilt =
        memory.newRebuiltFiles(context.cache(), context.settings().blockBytes(), rebuiltBytes);
    this.lifetime = heir.lifetime();
    this.environment = lifetime.environment();
    this.counters = heir.counters();
  }

  /** Returns at once. Each shard ends up serving, or gone. */
  void open(List<HostedShard> shards) {
    if (shards.isEmpty()) {
      return;
    }
    counters.toldToOpenMicros().set(environment.wallMicros());
    List<UnflushedEdits> bequests =
        shards.stream().flatMap(shard -> shard.assignment().bequests().stream()).toList();
    ReplaySources gathered =
        heir.gather(bequests, () -> shards.stream().allMatch(HostedShard::isLeaving));
    preparer.cacheEndsOf(
        shards.stream()
            .filter(HostedShard::isInheriting)
            .flatMap(shard -> shard.assignment().files().stream())
            .toList());
    var rest = new ArrayList<HostedShard>();
    for (HostedShard shard : shards) {
      if (earlyThreads.tryAcquire()) {
        startThread(shard, gathered, earlyThreads);
      } else {
        rest.add(shard);
      }
    }
    if (!rest.isEmpty()) {
      lifetime.start("queue-to-open", () -> startAsGathered(rest, gathered));
    }
    environment.after(longestHold, () -> shards.forEach(it -> it.heldUntil().complete(false)));
  }

  /** For which requests wait for a shard here. */
  Duration longestHold() {
    return longestHold;
  }

  ShardPreparer preparer() {
    return preparer;
  }

  /** The bytes of log that the server has read, gathered or replayed. */
  long progress() {
    return counters.logBytesSplit().sum() + counters.recoveryBytes().sum();
  }

  /** These never keep a thread while they wait for a log, so a slow log holds up no other's. */
  private void startAsGathered(List<HostedShard> shards, ReplaySources gathered)
      throws InterruptedException {
    var ready = new LinkedBlockingQueue<HostedShard>();
    shards.forEach(it -> gathered.whenGathered(it.assignment().bequests(), () -> ready.add(it)));
    for (int i = 0; i < shards.size(); i++) {
      HostedShard next = ready.take();
      laterThreads.acquire();
      startThread(next, gathered, laterThreads);
    }
  }

  private void startThread(HostedShard shard, ReplaySources gathered, Semaphore threads) {
    lifetime.start(
        "queue-to-open",
        () -> {
          try {
            loadInTurn(shard, gathered);
          } finally {
            threads.release();
          }
        });
  }

  private void loadInTurn(HostedShard shard, ReplaySources gathered) throws InterruptedException {
    List<UnflushedEdits> bequests = shard.assignment().bequests();
    ReplaySources.Share share;
    try {
      share = gathered.await(bequests);
    } catch (RuntimeException e) {
      gathered.letGo(bequests);
      fail(shard, e);
      return;
    }
    shard.ledger().inherited(share.bytes(), share.edits(), share.runBytes());
    boolean salvages =
        !shard.assignment().givenUp().isEmpty()
            || share.inheritances().stream().anyMatch(it -> !it.lostRuns().remains().isEmpty());
    long work = salvages ? Long.MAX_VALUE : share.bytes();
    Semaphore turns = turnsFor(work);
    memory.replayQueued();
    turns.acquire();
    Lifetime.Work load =
        () -> {
          try {
            loadWhenThereIsRoom(shard, share);
            share.hotLists().forEach(list -> warmer.warm(shard, list));
          } finally {
            gathered.letGo(bequests);
            memory.replayEnded();
            turns.release();
          }
        };
    if (work > BRIEF_REPLAY_BYTES) {
      lifetime.startDedicated("open-shard", load);
    } else {
      load.run();
    }
  }

  /** Brief opens only wait for storage, so memory alone limits them. The others need processors. */
  private Semaphore turnsFor(long replayBytes) {
    if (replayBytes <= BRIEF_REPLAY_BYTES) {
      return briefOpens;
    }
    return replayBytes <= LONG_REPLAY_BYTES ? shortOpens : longOpens;
  }

  private void loadWhenThereIsRoom(HostedShard shard, ReplaySources.Share share)
      throws InterruptedException {
    List<ReplaySource> inheritances = share.inheritances();
    long inheritedBytes = share.bytes() + share.runTailBytes();
    if (inheritedBytes == 0) {
      load(shard, inheritances, 0, false);
      return;
    }
    while (!shard.isLeaving()) {
      boolean full = context.storage().space().isFull();
      long promise =
          full
              ? memory.promiseWithoutSpilling(inheritedBytes)
              : memory.promiseForReplay(inheritedBytes);
      if (promise > 0) {
        load(shard, inheritances, promise, full);
        Shard loaded = shard.loaded();
        memory.settle(promise, loaded == null ? 0 : loaded.usage().memoryTableBytes());
        return;
      }
      environment.sleep(MemtableAccounting.LOOK_EVERY);
    }
  }

  /** Nothing else has seen the shard yet, so whatever went wrong is dropped with it. */
  private void fail(HostedShard shard, RuntimeException why) {
    if (!shard.isLeaving() && !lifetime.isOver()) {
      log.warn("Could not open {} at {}: {}", shard.id(), shard.epoch(), why.toString());
    }
    shard.abandon(why.toString());
  }

  private void load(
      HostedShard shard,
      List<ReplaySource> inheritances,
      long replayMemoryBytes,
      boolean storageIsFull) {
    try {
      ShardAssignment given = shard.assignmentWithFiles(counters.recoveryBytes()::add);
      var opening =
          new OpenSpec(
              given.epoch(),
              given.range(),
              given.files(),
              inheritances,
              replayMemoryBytes,
              given.filesLostThroughEpoch(),
              given.givenUp(),
              given.cleared(),
              storageIsFull ? Optional.of(rebuilt) : Optional.empty());
      shard.load(
          Shard.open(
              context,
              opening,
              shard.newShardHost(counters.recoveryBytes()::add),
              shard::isLeaving));
    } catch (RuntimeException e) {
      fail(shard, e);
      return;
    }
    counters.openedMicros().set(environment.wallMicros());
    counters.recoveryBytes().add(BRIEF_REPLAY_BYTES); // even an empty shard is some work
    counters.editsReplayed().add(shard.ledger().replayEdits());
    inheritances.forEach(each -> counters.runsInherited().add(each.runs().size()));
    shard.serve();
  }
}
