package io.refloat.server.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.LongMath;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.LocalClock;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds each request that depends on the time a second clock: one of another machine, read after
 * the request was made. Those are usually the clocks of the file nodes that hold the log. Only
 * where they do not agree does a request wait for {@link Witnesses}.
 *
 * <p>A read is checked beside its work, since its answer can be withheld. A write is checked first,
 * since a timestamp in the log cannot be taken back.
 */
public final class TimeChecks {
  private static final CompletableFuture<Boolean> YES = completedFuture(true);
  private static final CompletableFuture<Boolean> NO = completedFuture(false);

  /**
   * What a request must wait for.
   *
   * @param before says whether it may touch tables with a limit on age
   * @param mayBegin says after that whether it may touch any table
   * @param after says whether what it has read may be answered; null if that needs no check
   */
  public record Check(
      CompletableFuture<Boolean> before,
      BooleanSupplier mayBegin,
      @Nullable Supplier<CompletableFuture<Boolean>> after) {}

  /** The nodes of storage that hold the server's log. No method blocks. */
  public interface LogHolders {
    boolean showClocks();

    /** Whether their clocks, read from now on, agree with this one. False proves nothing. */
    CompletableFuture<Boolean> clocksAgree();

    /** Completes once they have taken an append, or the log has failed. */
    CompletableFuture<?> awaitAppend();
  }

  private enum Verdict {
    CONFIRMED,
    UNKNOWN,
    /**
     * Storage can be reached but shows no clock, and no witness answers. That may last, so a table
     * with no limit on age goes on.
     */
    ALONE;

    static Verdict of(boolean isConfirmed) {
      return isConfirmed ? CONFIRMED : UNKNOWN;
    }
  }

  private final ServerClock clock;
  private final Witnesses witnesses;
  private final long machine;
  private final ClockLimits limits;
  private final WritersClocks writers;

  /**
   * Checks the requests of every incarnation of one server.
   *
   * @param machine as clients on it name it, or 0 if that is unknown
   */
  public TimeChecks(ServerClock clock, Witnesses witnesses, long machine, Timeouts timeouts) {
    this.clock = clock;
    this.witnesses = witnesses;
    this.machine = machine;
    limits = ClockLimits.of(timeouts);
    writers = new WritersClocks(clock.anchored(), machine);
  }

  /** Whether clients should show their clocks, since no other machine does. */
  public boolean isAlone() {
    return clock.anchored().isAlone();
  }

  /** With its sender's clock carried on through the upload, which would pass for a lag. */
  public WriteRequest asUploaded(WriteRequest request, Duration uploadTime) {
    return uploadTime.isZero() || request.getWallMicros() == 0
        ? request
        : request.toBuilder()
            .setWallMicros(
                LongMath.saturatedAdd(request.getWallMicros(), clock.watchedMicrosOf(uploadTime)))
            .build();
  }

  public Check ofRead(boolean limitsAge) {
    if (!limitsAge) {
      return new Check(NO, () -> true, null);
    }
    LocalClock.State arrived = clock.anchored().now();
    if (!witnesses.isSettled(arrived)) {
      CompletableFuture<Boolean> hasTime = witnesses.confirm();
      CompletableFuture<LocalClock.State> began = hasTime.thenApply(_ -> clock.anchored().now());
      return new Check(
          began.thenCompose(_ -> hasTime), () -> true, () -> wasRight(arrived, began.join()));
    }
    CompletableFuture<Boolean> beside =
        witnesses.hearsStorage(arrived) ? null : witnesses.confirm();
    return new Check(
        YES,
        () -> true,
        () -> {
          CompletableFuture<Boolean> agreed =
              witnesses.hasStorageAgreedSince(arrived) ? YES : beside;
          return (agreed != null ? agreed : witnesses.confirm())
              .thenCompose(yes -> yes ? wasRight(arrived, arrived) : NO);
        });
  }

  /** By now storage has confirmed the read, so the network is up. */
  private CompletableFuture<Boolean> wasRight(LocalClock.State arrived, LocalClock.State began) {
    return witnesses
        .confirmBeyondTheHost(arrived.monotonic(), () -> YES)
        .thenApply(yes -> yes && timeLostSince(began) <= limits.agreement());
  }

  /** Even a table with no limit on age needs timestamps. */
  private Check beforeWrite(CompletableFuture<Boolean> hasTime) {
    return new Check(hasTime, () -> clock.mayStamp(clock.anchored().now()), null);
  }

  /**
   * For the one timestamp of a bulk load's file. A load needs a coordinator, so it is never alone.
   */
  public Check ofLoadedFile() {
    return by(witnesses.monotonicMicros(), askWitnesses(), () -> YES);
  }

  /**
   * For calls that are alike in {@link #leavesATimestampToTheServer} and in being patient. A
   * client's clock vouches for nothing, since it may have been stopped together with this one.
   */
  public Check ofWrites(boolean limitsAge, List<WriteRequest> requests, LogHolders log) {
    boolean vouchesForWall = false;
    for (WriteRequest request : requests) {
      vouchesForWall |=
          request.getMachine() != machine
              && clock.compareWith(
                  request.getTimeSeenMicros(),
                  request.getSinceSeenMicros(),
                  request.getWallMicros());
      writers.compare(request);
    }
    Check check = ofRunningTime(limitsAge, requests, log);
    return vouchesForWall
        ? new Check(
            check.before().thenCompose(yes -> witnesses.countWallClocks().thenApply(_ -> yes)),
            check.mayBegin(),
            check.after())
        : check;
  }

  private Check ofRunningTime(boolean limitsAge, List<WriteRequest> requests, LogHolders log) {
    WriteRequest request = requests.getFirst();
    if (!limitsAge && !leavesATimestampToTheServer(request)) {
      CompletableFuture<Boolean> hasTime = witnesses.isInDoubt() ? witnesses.confirm() : NO;
      // It keeps step with the rest of its beat, or it would have an append of its own before them.
      return beforeWrite(
          request.getPatient() ? log.clocksAgree().thenCompose(_ -> hasTime) : hasTime);
    }
    return by(
        witnesses.monotonicMicros(),
        log.clocksAgree()
            .thenCompose(
                agree ->
                    agree && witnesses.isSettled(clock.anchored().now())
                        ? completedFuture(Verdict.CONFIRMED)
                        : askWitnesses(limitsAge, requests, log)),
        log::awaitAppend);
  }

  private Check by(
      long arrivedMicros,
      CompletableFuture<Verdict> ofAFew,
      Supplier<CompletableFuture<?>> reachesStorage) {
    CompletableFuture<Verdict> verdict =
        ofAFew.thenCompose(
            it ->
                it == Verdict.CONFIRMED
                    ? witnesses
                        .confirmBeyondTheHost(arrivedMicros, reachesStorage)
                        .thenApply(Verdict::of)
                    : ofAFew);
    return new Check(
        verdict.thenApply(it -> it == Verdict.CONFIRMED),
        () -> verdict.join() != Verdict.UNKNOWN && clock.mayStamp(clock.anchored().now()),
        null);
  }

  private CompletableFuture<Verdict> askWitnesses() {
    return witnesses.confirm().thenApply(Verdict::of);
  }

  private CompletableFuture<Verdict> askWitnesses(
      boolean limitsAge, List<WriteRequest> requests, LogHolders log) {
    if (limitsAge || log.showClocks()) {
      return askWitnesses();
    }
    if (witnesses.areGone()
        && !witnesses.isInDoubt()
        && requests.stream().noneMatch(this::isAhead)) {
      return completedFuture(Verdict.ALONE);
    }
    return witnesses
        .confirm()
        .thenCompose(
            yes -> yes ? YES : log.awaitAppend().thenCompose(_ -> witnesses.confirmOrGiveUp()))
        .thenApply(yes -> yes ? Verdict.CONFIRMED : Verdict.ALONE);
  }

  /** By the time that its client has carried, or by the wall clock of one that has seen none. */
  private boolean isAhead(WriteRequest request) {
    long shown =
        request.getTimeSeenMicros() == 0
            ? request.getWallMicros()
            : LongMath.saturatedAdd(request.getTimeSeenMicros(), request.getSinceSeenMicros());
    return shown > clock.now().micros() + limits.skew();
  }

  public static boolean leavesATimestampToTheServer(WriteRequest request) {
    for (int index = 0; index < request.getChangesCount(); index++) {
      Change change = request.getChanges(index);
      for (int part = 0; part < change.getMutationsCount(); part++) {
        Mutation it = change.getMutations(part);
        if (it.hasPut()
            ? !it.getPut().hasTimestampMicros()
            : it.hasIncrement()
                || it.hasPutNewest()
                || it.hasAppend()
                || it.getDeleteTimes().getThroughNow()) {
          return true;
        }
      }
    }
    return false;
  }

  /** By how much this clock has been set forwards since then. */
  private long timeLostSince(LocalClock.State then) {
    LocalClock.State now = clock.anchored().now();
    return now.offset() == null || then.offset() == null
        ? 0
        : now.offset().least() - then.offset().least();
  }
}
