package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Window;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures blackout as docs/design.md defines it. A shard is back once it has returned a write that
 * was acknowledged before the fault, answered a short scan and acknowledged a check-and-put. All
 * three are recorded, so a wrong answer is a violation. Good for one fault.
 */
public final class Canaries {
  private final Requests requests;
  private final Ledger ledger;
  private final List<Canary> canaries;

  private record Canary(RowRange range, Call toRead, Call toSwap) {}

  /** Blocks until two rows have been written in each range. */
  Canaries(List<RowRange> ranges, Requests requests, Ledger ledger, RandomGenerator random) {
    this.requests = requests;
    this.ledger = ledger;
    List<CompletableFuture<Canary>> planting =
        ranges.stream()
            .map(
                range ->
                    plant(range, random)
                        .thenCombine(
                            plant(range, random), (read, swap) -> new Canary(range, read, swap)))
            .toList();
    canaries = planting.stream().map(CompletableFuture::join).toList();
  }

  /** New canaries in the same ranges, for another fault. Any thread may ask for them. */
  public Canaries plantAgain() {
    long seed = canaries.stream().mapToLong(canary -> canary.toRead().row()).sum();
    List<RowRange> ranges = canaries.stream().map(Canary::range).toList();
    return new Canaries(ranges, requests, ledger, new SplittableRandom(seed));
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
    long row = canary.toRead().row();
    return Stream.of(
            requests.get(row, from),
            requests.shortScan(new RowRange(row, canary.range().last()), from),
            requests.checkAndPut(canary.toSwap().row(), canary.toSwap().value(), from))
        .map(request -> request.thenApply(this::returnOf))
        .reduce((one, other) -> one.thenCombine(other, Math::max))
        .orElseThrow()
        .thenApply(back -> new Outage(canary.range(), new Window(from, back)));
  }

  private long returnOf(Call call) {
    if (!call.outcome().answered()) {
      ledger.violations.add(
          Violation.of(Promise.BACK_IN_TIME, "a shard did not come back", List.of(call)));
    }
    return call.returned();
  }
}
