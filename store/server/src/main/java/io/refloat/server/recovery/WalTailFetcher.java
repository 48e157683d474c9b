package io.refloat.server.recovery;

import static java.util.Objects.requireNonNull;

import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.file.FileOutline;
import io.refloat.shard.file.LogEntryCodec;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.LostRuns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One heir's work on the tail of one dead log, for all the shards of one command. It asks for each
 * stretch once. Every heir goes in the same order, so a splitter need not keep a stretch long.
 *
 * <p>If the edits do not all fit in memory, more passes follow, each for as many whole shards as
 * do. Were each shard to fetch its own, the log would be read once for every one of them. Only a
 * shard that is too heavy for a pass does that, as its replay goes along. If that would still read
 * the tail many times, it is first {@linkplain SpilledEdits spilled} in order of shard.
 */
final class WalTailFetcher {
  private static final int LEAST_AT_ONCE = 3;

  /** More would only share the heir's link, so that each took longer. */
  private static final int MOST_AT_ONCE = 32;

  /** So that a splitter reads one stretch while it hands out another. */
  private static final int AT_ONCE_PER_SPLITTER = 2;

  /** A replay may read ahead by this part of the allowance, which it reserves for itself. */
  private static final int READ_AHEAD_SHARES = 6;

  /** To spill costs about as much as to read the tail this often. */
  private static final int MOST_PASSES = 3;

  private final FencedWal log;
  private final RecoveryContext heir;
  private final BooleanSupplier cancelled;
  private final WalSpanSource source;
  private final SpilledEdits spilled;
  private final AtomicInteger bequestsLeft;
  private final Optional<CheckpointReader> manifest;
  private final SortedMap<Long, Long> flushedThrough = new TreeMap<>();
  private final SortedMap<Long, WalTail> tails = new TreeMap<>();
  private final Set<WalPiece> pieces = new ConcurrentSkipListSet<>();
  private final long allowance;
  private final int lanes;

  /** Takes memory, which {@link #letGo} must give back for each of the bequests, all of one log. */
  WalTailFetcher(List<UnflushedEdits> bequests, RecoveryContext heir, BooleanSupplier cancelled) {
    this.log = bequests.getFirst().log();
    this.heir = heir;
    this.cancelled = cancelled;
    spilled = new SpilledEdits(heir);
    bequestsLeft = new AtomicInteger(bequests.size());
    manifest = log.manifest().map(at -> readerOf(at, log, heir));
    source = new WalSpanSource(log, heir, spilled, this::nanosOfARead);
    bequests.forEach(
        it -> flushedThrough.merge(it.epoch().value(), it.flushedThrough(), Math::min));
    // The sizes of stretches are only estimates, and of entries that may be compressed.
    allowance = heir.memory().hold((LogEntryCodec.GREATEST_RATIO + 1) * log.tailBytes());
    long readAhead = allowance / READ_AHEAD_SHARES;
    var readers = new HashMap<Long, Integer>();
    bequests.forEach(it -> readers.merge(it.epoch().value(), 1, Integer::sum));
    readers.forEach(
        (epoch, count) -> {
          long flushed = requireNonNull(flushedThrough.get(epoch));
          tails.put(epoch, new WalTail(epoch, flushed, count, source, heir, readAhead));
        });
    int useful =
        Math.clamp(
            (long) AT_ONCE_PER_SPLITTER * log.splitters().size(), LEAST_AT_ONCE, MOST_AT_ONCE);
    // Lanes beyond the useful ones must find only small stretches.
    boolean hasFewLarge =
        log.tail().stream().filter(it -> !WalSplitter.isSmall(it)).count() <= useful;
    lanes = Math.clamp(log.tail().size(), 1, hasFewLarge ? MOST_AT_ONCE : useful);
  }

  private static CheckpointReader readerOf(
      ManifestLocation at, FencedWal log, RecoveryContext heir) {
    return log.survivingRuns().isEmpty()
        ? heir.prepared().readerOf(log.incarnation(), at)
        : new CheckpointReader(
            heir.storage(),
            log.incarnation(),
            at,
            log.survivingRuns(),
            heir.lifetime().environment()::nanos);
  }

  private long nanosOfARead() {
    return manifest.map(CheckpointReader::nanosOfARead).orElse(Long.MAX_VALUE);
  }

  void start() {
    heir.lifetime().start("gather-edits", this::gather);
    manifest.ifPresent(it -> heir.lifetime().start("read-manifest", it::readAhead));
  }

  /** Blocks as {@link #runsOf} does, and begins their read if there is memory for them. */
  CompletableFuture<List<FileOutline>> outlinesOf(UnflushedEdits bequest) {
    long wanted = manifest.map(it -> it.outlineBytesOf(bequest.epoch())).orElse(0L);
    if (wanted == 0 || !heir.memory().holdAll(wanted)) {
      return CompletableFuture.completedFuture(List.of());
    }
    tailOf(bequest.epoch().value()).alsoHold(wanted);
    return manifest.orElseThrow().outlinesOf(bequest.epoch(), this::startRead);
  }

  /** Gives up on outlines that take far longer than the manifest did: the files may be at hand. */
  List<FileOutline> await(CompletableFuture<List<FileOutline>> outlines)
      throws InterruptedException {
    long usual = manifest.map(CheckpointReader::nanosOfARead).orElse(0L);
    try {
      return heir.lifetime().environment().await(outlines, heir.stragglers().limitFor(usual));
    } catch (ExecutionException | TimeoutException _) {
      return List.of();
    }
  }

  private void startRead(Runnable read) {
    heir.lifetime().environment().start("read-run", read);
  }

  /**
   * What was split ahead of the tail. Blocks while the first caller reads the manifest. The reads
   * that open the runs begin at once, if there is memory to keep them until the shard's turn.
   */
  List<CheckpointedRun> runsOf(UnflushedEdits bequest) {
    List<CheckpointedRun> runs =
        manifest.map(it -> it.runsOf(bequest.epoch(), bequest.flushedThrough())).orElse(List.of());
    long wanted = runs.stream().mapToLong(run -> run.outline().bytesToReadAhead()).sum();
    if (!heir.memory().holdAll(wanted)) {
      return runs;
    }
    tailOf(bequest.epoch().value()).alsoHold(wanted);

    return runs.stream()
        .map(run -> manifest.orElseThrow().prefetched(run, this::startRead))
        .toList();
  }

  LostRuns lostRuns() {
    return manifest.map(it -> it.remainsOf(log.lostRuns())).orElse(LostRuns.NONE);
  }

  CompletableFuture<?> readiness(Epoch epoch) {
    return tailOf(epoch.value()).ready;
  }

  /** Waits until the epoch's replay can begin, and throws if a stretch could not be read. */
  WalTail await(Epoch epoch) throws InterruptedException {
    WalTail tail = tailOf(epoch.value());
    try {
      tail.ready.get();
      return tail;
    } catch (ExecutionException e) {
      throw new IllegalStateException(
          "cannot read the log of incarnation " + log.incarnation() + ": " + e.getMessage(), e);
    }
  }

  /** One bequest of this epoch has been replayed, or never will be. */
  void letGo(Epoch epoch) {
    WalTail tail = tailOf(epoch.value());
    tail.ready.whenComplete(
        (_, _) -> {
          tail.letGo();
          if (bequestsLeft.decrementAndGet() == 0) {
            spilled.discard();
          }
        });
  }

  private void gather() throws InterruptedException {
    try {
      gatherWhatFits();
      tails.values().stream()
          .filter(it -> it.missingBytes() == 0)
          .forEach(it -> it.ready.complete(null));
      if (passesLeft() > MOST_PASSES) {
        spill();
      }

      var incomplete = new ArrayDeque<WalTail>();
      for (WalTail tail : tails.values()) {
        long missing = tail.missingBytes();
        if (missing == 0 || missing > heir.memory().passBytes()) {
          tail.ready.complete(null);
        } else {
          incomplete.add(tail);
        }
      }
      while (!incomplete.isEmpty()) {
        heir.memory().awaitReplays();
        complete(takeNextPass(incomplete));
      }
    } catch (RuntimeException e) {
      tails.values().forEach(tail -> tail.ready.completeExceptionally(e));
    }
  }

  private void gatherWhatFits() throws InterruptedException {
    var gathered = new AtomicLong();
    try {
      inLanes(
          log.tail().size(),
          stretch -> {
            long bytes = log.tail().get(stretch).bytes();
            long share = (long) ((double) allowance * bytes / Math.max(log.tailBytes(), 1));
            gatherPieces(new WalPiece(stretch, log.tail().get(stretch)), share, gathered);
            heir.counters().recoveryBytes().add(bytes);
          });
    } finally {
      heir.memory().release(allowance - gathered.get());
      heir.counters().tailsReadMicros().set(heir.lifetime().environment().wallMicros());
    }
  }

  /** Only reading shows where a long stretch's pieces end. Later passes ask for exactly those. */
  private void gatherPieces(WalPiece stretch, long share, AtomicLong gathered)
      throws InterruptedException {
    WalPiece rest = stretch;
    for (long left = share; ; ) {
      requireWanted();
      EditAnswer answer = source.fetch(rest, flushedThrough, left, true);
      boolean isLast = answer.stoppedAt() == EditAnswer.WHOLE;
      WalPiece piece = isLast ? rest : rest.before(answer.stoppedAt());
      pieces.add(piece);
      for (EditGroup group : answer.groups()) {
        long held = tailOf(group.epoch()).add(piece, group);
        gathered.addAndGet(held);
        left -= held;
      }
      if (isLast) {
        return;
      }
      rest = rest.from(answer.stoppedAt());
    }
  }

  /** If memory stays full. A heavy shard makes one pass of its own. */
  private long passesLeft() {
    long pass = Math.max(heir.memory().passBytes(), 1);
    return tails.values().stream().mapToLong(it -> Math.min(it.missingBytes(), pass)).sum() / pass;
  }

  /** It must not be what fills the disks, and ends at storage's first refusal. */
  private void spill() throws InterruptedException {
    List<WalTail> incomplete = tails.values().stream().filter(it -> it.missingBytes() > 0).toList();
    if (!spilled.hasRoomFor(incomplete.stream().mapToLong(WalTail::bytes).sum())) {
      return;
    }
    // A later pass would make them give these up, and then only the log would have them.
    incomplete.forEach(it -> heir.memory().release(it.dropEdits()));

    var works = new AtomicBoolean(true);
    List<WalPiece> inOrder = List.copyOf(pieces);
    inLanes(
        inOrder.size(),
        index -> {
          WalPiece piece = inOrder.get(index);
          Iterator<WalTail> lacking = incomplete.stream().filter(it -> it.lacks(piece)).iterator();
          if (works.get() && lacking.hasNext()) {
            heir.stretches()
                .takeSlowly(
                    () -> {
                      if (!spilled.write(piece, () -> fetchNextFew(piece, lacking))) {
                        works.set(false);
                      }
                    });
          }
        });
  }

  /** All lanes together take a quarter of what a pass may. */
  private List<EditGroup> fetchNextFew(WalPiece piece, Iterator<WalTail> lacking)
      throws InterruptedException {
    var wanted = new TreeMap<Long, Long>();
    for (long room = heir.memory().passBytes() / 4 / lanes; room >= 0 && lacking.hasNext(); ) {
      WalTail tail = lacking.next();
      wanted.put(tail.epoch, tail.flushedThrough);
      room -= tail.missingBytesOf(piece);
    }
    return wanted.isEmpty() ? List.of() : source.fetchAgain(piece, wanted);
  }

  /** The first few, with memory for all that they lack. The last give up theirs for that. */
  private List<WalTail> takeNextPass(Deque<WalTail> incomplete) {
    long room = heir.memory().hold(incomplete.stream().mapToLong(WalTail::missingBytes).sum());
    var donors = new ArrayDeque<>(incomplete);
    var pass = new ArrayList<WalTail>();
    for (WalTail next : incomplete) {
      donors.remove(next);
      while (next.missingBytes() > room && !donors.isEmpty()) {
        room += donors.removeLast().dropEdits();
      }
      if (next.missingBytes() > room) {
        break;
      }
      room -= next.missingBytes();
      next.alsoHold(next.missingBytes());
      pass.add(next);
    }
    heir.memory().release(room);
    if (pass.isEmpty()) {
      incomplete.removeFirst().ready.complete(null); // it will fetch its own
    }
    pass.forEach(_ -> incomplete.removeFirst());
    return pass;
  }

  private void complete(List<WalTail> pass) throws InterruptedException {
    List<WalPiece> inOrder = List.copyOf(pieces);
    inLanes(
        inOrder.size(),
        index -> {
          WalPiece piece = inOrder.get(index);
          var wanted = new TreeMap<Long, Long>();
          pass.stream()
              .filter(tail -> tail.lacks(piece))
              .forEach(tail -> wanted.put(tail.epoch, tail.flushedThrough));
          if (!wanted.isEmpty()) {
            source
                .fetchAgain(piece, wanted)
                .forEach(group -> tailOf(group.epoch()).fill(piece, group));
          }
        });
    pass.forEach(tail -> tail.ready.complete(null));
  }

  private interface StretchWork {
    void run(int stretch) throws InterruptedException;
  }

  /** Several at a time, in order. Returns or throws only when none is under way. */
  private void inLanes(int count, StretchWork work) throws InterruptedException {
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable RuntimeException>();
    var ended = new CountDownLatch(lanes);
    Lifetime.Work lane =
        () -> {
          try {
            for (int i = next.getAndIncrement();
                i < count && failure.get() == null;
                i = next.getAndIncrement()) {
              requireWanted();
              work.run(i);
            }
          } catch (RuntimeException e) {
            failure.set(e);
          }
          ended.countDown();
        };
    for (int i = 1; i < lanes; i++) {
      heir.lifetime().start("gather-edits", lane);
    }
    lane.run();
    ended.await();
    RuntimeException failed = failure.get();
    if (failed != null) {
      throw failed;
    }
  }

  private void requireWanted() {
    if (cancelled.getAsBoolean()) {
      throw new CancellationException("no shard waits for these edits any more");
    }
  }

  private WalTail tailOf(long epoch) {
    return requireNonNull(tails.get(epoch), "edits of an epoch that was not asked for");
  }
}
