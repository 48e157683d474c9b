package io.refloat.server.inheritance;

import static java.util.Objects.requireNonNull;

import io.refloat.server.ahead.InheritedManifest;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.InheritedRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One heir's pass over the tail of one dead log, for all the shards of one command. It asks for
 * each stretch once. Every heir goes in the same order, so a splitter need not keep a stretch long.
 */
final class Gathering {
  private static final int LEAST_AT_ONCE = 3;

  /** More would only share the heir's link, so that each took longer. */
  private static final int MOST_AT_ONCE = 32;

  /** So that a splitter reads one stretch while it hands out another. */
  private static final int AT_ONCE_PER_SPLITTER = 2;

  /** A replay may read ahead by this part of the allowance, which it reserves for itself. */
  private static final int READ_AHEAD_SHARES = 6;

  private final DeadLog log;
  private final Heir heir;
  private final BooleanSupplier cancelled;
  private final EditSource source;
  private final Optional<InheritedManifest> manifest;
  private final SortedMap<Long, Long> flushedThrough = new TreeMap<>();
  private final Map<Long, Tail> tails = new HashMap<>();
  private final long allowance;
  private final int lanes;
  private final AtomicInteger nextStretch = new AtomicInteger();
  private final AtomicInteger lanesEnded = new AtomicInteger();
  private final AtomicLong gathered = new AtomicLong();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile @Nullable RuntimeException failure;

  /** Takes memory, which {@link #letGo} must give back for each of the bequests, all of one log. */
  Gathering(List<Bequest> bequests, Heir heir, BooleanSupplier cancelled) {
    this.log = bequests.getFirst().log();
    this.heir = heir;
    this.cancelled = cancelled;
    source = new EditSource(log, heir);
    manifest =
        log.manifest().map(at -> new InheritedManifest(heir.storage(), log.incarnation(), at));
    bequests.forEach(
        it -> flushedThrough.merge(it.epoch().value(), it.flushedThrough(), Math::min));
    // Twice, since the sizes of stretches are only estimates.
    allowance = heir.memory().hold(2 * log.tailBytes());
    long readAhead = allowance / READ_AHEAD_SHARES;
    var readers = new HashMap<Long, Integer>();
    bequests.forEach(it -> readers.merge(it.epoch().value(), 1, Integer::sum));
    readers.forEach(
        (epoch, count) -> {
          long flushed = requireNonNull(flushedThrough.get(epoch));
          tails.put(epoch, new Tail(epoch, flushed, count, source, heir, readAhead));
        });
    int useful =
        Math.clamp(
            (long) AT_ONCE_PER_SPLITTER * log.splitters().size(), LEAST_AT_ONCE, MOST_AT_ONCE);
    lanes = Math.clamp(log.tail().size(), 1, useful);
  }

  void start() {
    for (int i = 0; i < lanes; i++) {
      heir.lifetime().start("gather-edits", this::fetchUntilNoneIsLeft);
    }
  }

  /**
   * What was split ahead of the tail. Blocks while the first caller reads the manifest. The reads
   * that open the runs begin at once, if there is memory to keep them until the shard's turn.
   */
  List<InheritedRun> runsOf(Bequest bequest) {
    List<InheritedRun> runs =
        manifest.map(it -> it.runsOf(bequest.epoch(), bequest.flushedThrough())).orElse(List.of());
    long wanted = runs.stream().mapToLong(run -> run.outline().tailBytes()).sum();
    long granted = heir.memory().hold(wanted);
    if (granted < wanted) {
      heir.memory().release(granted);
      return runs;
    }
    tailOf(bequest.epoch().value()).alsoHold(granted);
    return runs.stream().map(InheritedRun::prefetched).toList();
  }

  /** Waits until every stretch has been seen, and throws if one could not be. */
  Tail await(Epoch epoch) throws InterruptedException {
    try {
      ended.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(
          "cannot read the log of incarnation " + log.incarnation() + ": " + e.getMessage(), e);
    }
    return tailOf(epoch.value());
  }

  /** One bequest of this epoch has been replayed, or never will be. */
  void letGo(Epoch epoch) {
    ended.whenComplete((_, _) -> tailOf(epoch.value()).letGo());
  }

  private void fetchUntilNoneIsLeft() throws InterruptedException {
    try {
      for (int i = nextStretch.getAndIncrement();
          i < log.tail().size() && failure == null;
          i = nextStretch.getAndIncrement()) {
        fetch(i);
      }
    } catch (RuntimeException e) {
      failure = e;
    }
    if (lanesEnded.incrementAndGet() == lanes) {
      end();
    }
  }

  private void end() {
    heir.memory().release(allowance - gathered.get());
    heir.counters().tailsReadMicros().set(heir.lifetime().environment().wallMicros());
    RuntimeException failed = failure;
    if (failed == null) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(failed);
    }
  }

  private void fetch(int stretch) throws InterruptedException {
    if (cancelled.getAsBoolean()) {
      throw new CancellationException("no shard waits for these edits any more");
    }
    double share = (double) log.tail().get(stretch).bytes() / Math.max(log.tailBytes(), 1);
    for (EditGroup group : source.fetch(stretch, flushedThrough, (long) (allowance * share))) {
      gathered.addAndGet(tailOf(group.epoch()).add(stretch, group));
    }
    heir.counters().recoveryBytes().add(log.tail().get(stretch).bytes());
  }

  private Tail tailOf(long epoch) {
    return requireNonNull(tails.get(epoch), "edits of an epoch that was not asked for");
  }
}
