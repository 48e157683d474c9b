package io.refloat.server.recovery;

import io.grpc.Status;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.environment.StragglerRule;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.server.recovery.FencedWal.Splitter;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * Where an heir gets the stretches of one dead log: from the splitter whose turn it is, else from
 * another, else from the log itself. All heirs fall back in the same order, so a lost splitter
 * costs one more read of its stretches and not one for each heir. For any thread.
 */
final class WalSpanSource {
  /** Not counting those that had been left already, which cost no time. */
  private static final int SPLITTERS_TRIED = 2;

  private static final Duration JUDGE_EVERY = Duration.ofMillis(50);

  /** A splitter takes about three of its heirs' reads to answer, unless its machine stalls. */
  private static final StragglerRule FOR_A_SHORT_TAIL = new StragglerRule(JUDGE_EVERY);

  /** Only a last resort: it is the {@link SlowSplitterDetector} that ends a wait. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final FencedWal dead;
  private final RecoveryContext heir;
  private final Environment environment;
  private final SlowSplitterDetector watch;
  private final SpilledEdits spilled;
  private final LongSupplier nanosOfARead;

  /**
   * {@code nanosOfARead} is what storage has taken for this heir, or the most if that is unknown.
   */
  WalSpanSource(
      FencedWal dead, RecoveryContext heir, SpilledEdits spilled, LongSupplier nanosOfARead) {
    this.nanosOfARead = nanosOfARead;
    this.spilled = spilled;
    this.dead = dead;
    this.heir = heir;
    this.environment = heir.lifetime().environment();
    this.watch =
        new SlowSplitterDetector(
            environment,
            heir.stragglers(),
            () -> heir.lifetime().start("time-log-read", this::timeOwnRead));
  }

  /**
   * The groups of a piece, each in one buffer. It throws only if the heir cannot read it either.
   */
  EditAnswer fetch(
      WalPiece piece,
      SortedMap<Long, Long> flushedThrough,
      long allowanceBytes,
      boolean mayStopEarly)
      throws InterruptedException {
    var wanted =
        new EditQuery(
            dead.incarnation(), piece.span(), flushedThrough, allowanceBytes, mayStopEarly);
    int tried = 0;
    for (Splitter splitter : dead.splittersOf(piece.turn())) {
      if (splitter.incarnation() == heir.incarnation() || tried == SPLITTERS_TRIED) {
        break;
      }
      if (!watch.hasLeft(splitter)) {
        tried++;
        Optional<EditAnswer> answer = ask(splitter, wanted);
        if (answer.isPresent()) {
          return answer.get();
        }
      }
    }
    Optional<EditAnswer> own = Optional.empty();
    while (own.isEmpty()) {
      own = takeOwn(wanted);
    }
    return new EditAnswer(
        own.get().groups().stream().map(EditGroup::joined).toList(), own.get().stoppedAt());
  }

  private Optional<EditAnswer> takeOwn(EditQuery wanted) throws InterruptedException {
    try {
      return heir.stretches().take(wanted, RecoveryContext.SPLITTER_ANSWERS_WITHIN).get();
    } catch (ExecutionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
  }

  /**
   * The whole groups of a piece that has been fetched before, and has edits of all these epochs.
   */
  List<EditGroup> fetchAgain(WalPiece piece, SortedMap<Long, Long> flushedThrough)
      throws InterruptedException {
    Optional<List<EditGroup>> aside = spilled.read(piece, flushedThrough.keySet());
    return aside.isPresent()
        ? aside.get()
        : fetch(piece, flushedThrough, Long.MAX_VALUE, false).groups();
  }

  /** Begins to fetch one epoch's edits in a stretch that has some, however many they are. */
  CompletableFuture<ByteBuffer> fetchWhole(WalPiece piece, long epoch, long flushedThrough) {
    var content = new CompletableFuture<ByteBuffer>();
    var only = new TreeMap<>(Map.of(epoch, flushedThrough));
    heir.lifetime()
        .start(
            "fetch-edits",
            () -> {
              try {
                content.complete(fetchAgain(piece, only).getFirst().content().getFirst());
              } catch (RuntimeException e) {
                content.completeExceptionally(e);
              }
            });
    return content;
  }

  /** Reads the longest stretch and keeps nothing. The cache would hide how long that takes. */
  private void timeOwnRead() throws InterruptedException {
    long start = environment.nanos();
    Span longest = Collections.max(dead.tail(), Comparator.comparingLong(Span::bytes));
    var path = new StoragePath(StorageLayout.serverLog(dead.incarnation()));
    try {
      new WalSpanReader(path, longest, heir.storage(), environment)
          .forEach(
              WalSplitter.PIECE_BYTES, entry -> heir.counters().logBytesSplit().add(entry.length));
      watch.ownReadTook(environment.nanos() - start);
    } catch (StorageException _) {
      watch.ownReadFailed();
    }
  }

  private Optional<EditAnswer> ask(Splitter splitter, EditQuery wanted)
      throws InterruptedException {
    try (SlowSplitterDetector.Fetch fetch = watch.begin(splitter)) {
      Optional<FetchEditsReply> reply;
      do {
        reply = call(splitter, wanted, fetch);
      } while (reply.isPresent() && reply.get().getWorking() && fetch.isWorthWaitingFor());
      reply = reply.filter(it -> !it.getWorking());
      reply.ifPresent(_ -> heir.counters().stretchesFetched().increment());
      return reply.map(RecoveryWire::decode);
    }
  }

  /** Empty if the splitter has been left. */
  private Optional<FetchEditsReply> call(
      Splitter splitter, EditQuery wanted, SlowSplitterDetector.Fetch fetch)
      throws InterruptedException {
    CompletableFuture<FetchEditsReply> call =
        heir.network()
            .call(
                splitter.address(),
                HostingGrpc.getFetchEditsMethod(),
                RecoveryWire.encode(splitter, wanted),
                CALL_TIMEOUT);
    var first = new CompletableFuture<FetchEditsReply>();
    Callbacks.whenDone(
        call,
        (reply, failure) -> {
          var _ = reply != null ? first.complete(reply) : first.completeExceptionally(failure);
        });
    long start = environment.nanos();
    boolean mayRace = dead.tailBytes() <= WalSplitter.SHORT_BYTES;
    try {
      do {
        try {
          return Optional.of(environment.await(first, environment.stretched(JUDGE_EVERY)));
        } catch (ExecutionException e) {
          fetch.leave(String.valueOf(e.getCause()));
        } catch (TimeoutException _) {
          long waited = environment.nanos() - start;
          if (mayRace && FOR_A_SHORT_TAIL.isLate(waited, nanosOfARead.getAsLong())) {
            mayRace = false;
            readBeside(wanted, first);
          }
        }
      } while (fetch.isWorthWaitingFor());
      return Optional.empty();
    } finally {
      call.cancel(false);
    }
  }

  /** A short tail costs each heir less to read than a stalled splitter costs them all. */
  private void readBeside(EditQuery wanted, CompletableFuture<FetchEditsReply> first) {
    heir.stretches()
        .take(wanted, RecoveryContext.SPLITTER_ANSWERS_WITHIN)
        .thenAccept(own -> own.ifPresent(_ -> first.complete(RecoveryWire.encode(own))));
  }
}
