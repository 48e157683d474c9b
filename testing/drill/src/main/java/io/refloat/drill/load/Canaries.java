package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Window;
import io.refloat.environment.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Measures blackout as docs/internals/design.md defines it. A shard is back once it has returned a
 * write that was acknowledged before the fault, answered a short scan and acknowledged a
 * check-and-put. All three are recorded, so a wrong answer is a violation. They may be probed again
 * and again, by one thread at a time.
 */
public final class Canaries {

  private final Environment environment;
  private final Requests requests;
  private final Ledger ledger;
  private final List<CompletableFuture<Canary>> planting = new ArrayList<>();

  /** When a range had answered each of the three, on the load's clock. */
  public record Answers(
      RowRange rows, long fromNanos, long getNanos, long scanNanos, long writeNanos) {
    public Outage outage() {
      return new Outage(
          rows, new Window(fromNanos, Math.max(getNanos, Math.max(scanNanos, writeNanos))));
    }
  }

  private static final class Canary {
    final RowRange range;
    final long rowToRead;
    private final long rowToSwap;
    private CompletableFuture<Long> swapped;

    Canary(RowRange range, Call toRead, Call toSwap) {
      this.range = range;
      rowToRead = toRead.row();
      rowToSwap = toSwap.row();
      swapped = CompletableFuture.completedFuture(toSwap.value());
    }

    /** Replaces what the last one wrote, and so waits for that one if it is still under way. */
    CompletableFuture<Call> swap(Requests through, long due) {
      CompletableFuture<Call> swap =
          swapped.thenCompose(value -> through.checkAndPut(rowToSwap, value, due));
      swapped =
          swap.thenApply(
              call -> call.outcome() == Call.Outcome.OK ? call.value() : call.argument());
      return swap;
    }
  }

  /**
   * Begins to write two rows in each range. Under a limit on age, an expired cell is also put in
   * the way of each scan.
   */
  Canaries(
      Environment environment,
      List<RowRange> ranges,
      Requests requests,
      ExpiringRows expiring,
      Ledger ledger,
      RandomGenerator random) {
    this.environment = environment;
    this.requests = requests;
    this.ledger = ledger;
    for (RowRange range : ranges) {
      CompletableFuture<Call> toRead =
          plant(range, random)
              .thenCompose(read -> expiring.plantAfter(read.row()).thenApply(_ -> read));
      planting.add(
          toRead.thenCombine(plant(range, random), (read, swap) -> new Canary(range, read, swap)));
    }
  }

  Canaries awaitPlanted() {
    planting.forEach(CompletableFuture::join);
    return this;
  }

  CompletableFuture<Canaries> planted() {
    return CompletableFuture.allOf(planting.toArray(CompletableFuture[]::new)).thenApply(_ -> this);
  }

  private CompletableFuture<Call> plant(RowRange range, RandomGenerator random) {
    long row = RowKind.SWAPPED.rowAt(KeySpread.within(range, random));
    return untilTaken(it -> it.checkAndPut(row, Call.ABSENT, ledger.now()))
        .thenApply(
            call -> {
              if (call.outcome() != Call.Outcome.OK) {
                throw new IllegalStateException("cannot plant a canary: " + call);
              }
              return call;
            });
  }

  /**
   * Asks every range at once, so call it as soon as the fault has taken hold. Gives for each the
   * time from now until it was back, or until the client gave up, which is a violation.
   */
  public List<CompletableFuture<Outage>> probe() {
    return probeInDetail().stream().map(it -> it.thenApply(Answers::outage)).toList();
  }

  /** The same, with the time of each answer. */
  public List<CompletableFuture<Answers>> probeInDetail() {
    long from = ledger.now();
    return planting.stream().map(canary -> probe(canary.join(), from)).toList();
  }

  /** Probes, and waits for every range. */
  public List<Outage> awaitBack() {
    return probe().stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Answers> probe(Canary canary, long from) {
    long row = canary.rowToRead;
    CompletableFuture<Long> get = untilTaken(it -> it.get(row, from)).thenApply(this::returnOf);
    CompletableFuture<Long> scan =
        untilTaken(it -> it.shortScan(new RowRange(row, canary.range.last()), from))
            .thenApply(this::returnOf);
    CompletableFuture<Long> write =
        untilTaken(it -> canary.swap(it, from)).thenApply(this::returnOf);
    return CompletableFuture.allOf(get, scan, write)
        .thenApply(_ -> new Answers(canary.range, from, get.join(), scan.join(), write.join()));
  }

  private CompletableFuture<Call> untilTaken(Function<Requests, CompletableFuture<Call>> request) {
    var lastFailure = new AtomicReference<Throwable>();
    Requests telling = requests.tellingFailuresTo(lastFailure::set);
    Predicate<Call> mayComeAgain =
        call ->
            call.outcome() == Call.Outcome.REFUSED
                && ledger.setbacks.isToComeAgain(lastFailure.get(), call.kind().writes());
    return new Insistence<>(environment, () -> request.apply(telling), mayComeAgain).ask();
  }

  private long returnOf(Call call) {
    if (!call.outcome().answered()) {
      ledger.violations.add(
          Violation.of(Promise.BACK_IN_TIME, "a shard did not come back", List.of(call)));
    }
    return call.returned();
  }
}
