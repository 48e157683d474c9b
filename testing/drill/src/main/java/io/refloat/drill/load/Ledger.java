package io.refloat.drill.load;

import com.google.common.base.Throwables;
import io.refloat.client.RefloatException;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.ViolationLog;
import io.refloat.drill.members.Team;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the workloads of one load share: its record, violations and totals. Safe from any thread.
 */
final class Ledger {
  final Recorder recorder;
  final RowFormat format;
  final ViolationLog violations = new ViolationLog();
  final Setbacks setbacks = new Setbacks();
  final RefusalCauses refusals = new RefusalCauses();
  final LongAdder acknowledgedWrites = new LongAdder();
  final LongAdder acknowledgedBytes = new LongAdder();
  final LongAdder refusedWithHint = new LongAdder();
  final LongAdder scannedRows = new LongAdder();

  /** Is shown each call as it is recorded, for figures that cannot wait for the history. */
  volatile Consumer<Call> onlooker = _ -> {};

  private final Team team;
  private final AtomicLong serials = new AtomicLong();
  private final AtomicLong unanswered = new AtomicLong();

  Ledger(Recorder recorder, RowFormat format, Team team) {
    this.team = team;
    this.recorder = recorder;
    this.format = format;
  }

  long now() {
    return recorder.now();
  }

  /** A number that no other write has. */
  long nextNumber(RowFormat.Shape shape) {
    return shape.number(uniqueInTeam(serials.incrementAndGet()));
  }

  /** Turns a number that this member uses once into one that no other member uses. */
  long uniqueInTeam(long own) {
    return own * team.size() + team.member();
  }

  long unanswered() {
    return unanswered.get();
  }

  /** Records the call that {@code describe} makes of a request's result, or of its failure. */
  <T> CompletableFuture<Call> record(
      CompletableFuture<T> request, BiFunction<@Nullable T, @Nullable Throwable, Call> describe) {
    unanswered.incrementAndGet();
    return request.handle(
        (result, failure) -> {
          try {
            return add(describe.apply(result, failure));
          } catch (RuntimeException e) {
            noteBug(e);
            throw e;
          } finally {
            unanswered.decrementAndGet();
          }
        });
  }

  private Call add(Call call) {
    recorder.add(call);
    onlooker.accept(call);
    if (call.kind().writes()
        && call.kind() != Call.Kind.EXPIRY
        && call.outcome() == Call.Outcome.OK) {
      acknowledgedWrites.increment();
      acknowledgedBytes.add(format.bytesOf(call));
    }
    return call;
  }

  /** What the failure of a valid request means. One that no fault can excuse is reported. */
  Call.Outcome outcomeOf(@Nullable Throwable failure) {
    return outcomeOf(failure, false);
  }

  private Call.Outcome outcomeOf(@Nullable Throwable failure, boolean isRead) {
    if (failure == null) {
      return Call.Outcome.OK;
    }
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof RefloatException told) {
        if (isRead && told.code() == RefloatException.Code.STORAGE_FULL) {
          report(told);
        } else {
          reportIfInexcusable(told);
        }
        refusedWithHint.add(told.retryAfter().isPresent() ? 1 : 0);
        if (told.effect() != RefloatException.Effect.NONE) {
          return Call.Outcome.UNKNOWN;
        }
        refusals.add(told);
        return Call.Outcome.REFUSED;
      }
    }
    noteBug(failure);
    return Call.Outcome.UNKNOWN;
  }

  /** Reads go on when disks are full, so that excuses no refusal of one. */
  Call.Outcome outcomeOfRead(@Nullable Throwable failure) {
    return outcomeOf(failure, true);
  }

  void reportIfInexcusable(RefloatException failure) {
    if (!setbacks.isPassing(failure)) {
      report(failure);
    }
  }

  private void report(RefloatException failure) {
    String summary = "a valid request failed at " + now() / 1e9 + " s as " + failure.code();
    violations.add(Violation.of(Promise.VALID_REQUEST, summary, List.of(failure)));
  }

  /** The record has a hole, so it must not pass. */
  void noteBug(Throwable failure) {
    List<String> trace = Throwables.getStackTraceAsString(failure).lines().limit(8).toList();
    violations.add(new Violation(Promise.DECIDED, "a workload failed", trace));
  }
}
