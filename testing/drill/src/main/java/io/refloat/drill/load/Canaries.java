package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Window;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures blackout as docs/internals/design.md defines it. A shard is back once it has returned a
 * write that was acknowledged before the fault, answered a short scan and acknowledged a
 * check-and-put. All three are recorded, so a wrong answer is a violation. They may be probed again
 * and again, by one thread at a time.
 */
public final class Canaries {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);
  private static final Duration ROOM_WITHIN = Duration.ofSeconds(60);

  private final Environment environment;
  private final Requests requests;
  private final Ledger ledger;
  private final List<Canary> canaries;

  private final class Canary {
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
    CompletableFuture<Call> swap(long due) {
      CompletableFuture<Call> swap =
          swapped.thenCompose(value -> requests.checkAndPut(rowToSwap, value, due));
      swapped =
          swap.thenApply(
              call -> call.outcome() == Call.Outcome.OK ? call.value() : call.argument());
      return swap;
    }
  }

  /**
   * Blocks until two rows have been written in each range. Under a limit on age, an expired cell is
   * also put in the way of each scan.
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
    var planting = new ArrayList<CompletableFuture<Canary>>();
    for (RowRange range : ranges) {
      CompletableFuture<Call> toRead =
          plant(range, random)
              .thenCompose(read -> expiring.plantAfter(read.row()).thenApply(_ -> read));
      planting.add(
          toRead.thenCombine(plant(range, random), (read, swap) -> new Canary(range, read, swap)));
    }
    canaries = planting.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Call> plant(RowRange range, RandomGenerator random) {
    long row = RowKind.SWAPPED.rowAt(KeySpread.within(range, random));
    return requests
        .checkAndPut(row, Call.ABSENT, ledger.now())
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
    long from = ledger.now();
    return canaries.stream().map(canary -> probe(canary, from)).toList();
  }

  /** Probes, and waits for every range. */
  public List<Outage> awaitBack() {
    return probe().stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Outage> probe(Canary canary, long from) {
    long row = canary.rowToRead;
    return Stream.of(
            requests.get(row, from),
            requests.shortScan(new RowRange(row, canary.range.last()), from),
            swapOnceThereIsRoom(canary, from))
        .map(request -> request.thenApply(this::returnOf))
        .reduce((one, other) -> one.thenCombine(other, Math::max))
        .orElseThrow()
        .thenApply(back -> new Outage(canary.range, new Window(from, back)));
  }

  /** A client waits for a shard that is offline, but not for a server to learn of room. */
  private CompletableFuture<Call> swapOnceThereIsRoom(Canary canary, long from) {
    return canary
        .swap(from)
        .thenCompose(
            call -> {
              if (call.outcome() != Call.Outcome.REFUSED
                  || !ledger.setbacks.disksMayBeFull()
                  || ledger.now() - from > ROOM_WITHIN.toNanos()) {
                return CompletableFuture.completedFuture(call);
              }
              var rested = new CompletableFuture<Canary>();
              environment.after(BETWEEN_TRIES, () -> rested.complete(canary));
              return rested.thenCompose(again -> swapOnceThereIsRoom(again, from));
            });
  }

  private long returnOf(Call call) {
    if (!call.outcome().answered()) {
      ledger.violations.add(
          Violation.of(Promise.BACK_IN_TIME, "a shard did not come back", List.of(call)));
    }
    return call.returned();
  }
}
