package io.refloat.server.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.LocalClock;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds each request that depends on a cell's age a second clock: one of another machine, read
 * after the request was made. For a write that is usually its client's, and for a read those of the
 * file nodes that confirm it. Only where they do not agree does a request wait for {@link
 * Witnesses}.
 */
public final class TimeChecks {
  private static final int CLIENTS_REMEMBERED = 4_096;

  /** Longer than clients usually pause between writes, which no limit on faults tells. */
  private static final long REMEMBERED_FOR = ClockLimits.micros(Duration.ofMinutes(10));

  private static final CompletableFuture<Boolean> YES = completedFuture(true);
  private static final CompletableFuture<Boolean> NO = completedFuture(false);

  /**
   * What a request must wait for.
   *
   * @param before says whether it may touch tables with a limit on age
   * @param mayBegin says after that whether it may touch any table
   * @param after says whether what it has read may be answered
   */
  public record Check(
      CompletableFuture<Boolean> before,
      BooleanSupplier mayBegin,
      Supplier<CompletableFuture<Boolean>> after) {}

  /** How far a client's wall clock was ahead of the cluster's time, when witnesses were asked. */
  private record ClientClock(long client, long leadMicros, boolean wasConfirmed, long notedAt) {}

  private final ServerClock clock;
  private final Witnesses witnesses;
  private final long machine;
  private final ClockLimits limits;
  private final AtomicReferenceArray<@Nullable ClientClock> clients =
      new AtomicReferenceArray<>(CLIENTS_REMEMBERED);
  private volatile long sweptAt;

  /**
   * Knows no client's clock at first.
   *
   * @param machine as clients on it name it, or 0 if that is unknown
   */
  public TimeChecks(ServerClock clock, Witnesses witnesses, long machine, Timeouts timeouts) {
    this.clock = clock;
    this.witnesses = witnesses;
    this.machine = machine;
    limits = ClockLimits.of(timeouts);
    sweptAt = clock.anchored().now().monotonic();
  }

  /** Whether clients should show their clocks, since no other machine does. */
  public boolean isAlone() {
    return clock.anchored().isAlone();
  }

  public Check ofRead(boolean limitsAge) {
    if (!limitsAge) {
      return beforeRead(NO);
    }
    LocalClock.State arrived = clock.anchored().now();
    if (!witnesses.isSettled(arrived)) {
      return beforeRead(witnesses.confirm());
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
              .thenApply(yes -> yes && timeLostSince(arrived) <= limits.agreement());
        });
  }

  private static Check beforeRead(CompletableFuture<Boolean> hasTime) {
    return new Check(hasTime, () -> true, () -> YES);
  }

  /** Even a table with no limit on age needs timestamps. */
  private Check beforeWrite(CompletableFuture<Boolean> hasTime) {
    return new Check(hasTime, () -> clock.mayStamp(clock.anchored().now()), () -> YES);
  }

  /** A client can make the server ask, but never moves the time by its word alone. */
  public Check ofWrite(boolean limitsAge, WriteRequest request) {
    if (request.getMachine() != machine) {
      clock.compareWith(request.getTimeSeenMicros(), request.getSinceSeenMicros());
    }
    LocalClock.State arrived = clock.anchored().now();
    long lead = request.getWallMicros() - arrived.running() - arrived.steps().shiftMicros();
    int slot = Math.floorMod(request.getClientId(), CLIENTS_REMEMBERED);
    ClientClock last = clients.get(slot);
    ClientClock known = last != null && last.client() == request.getClientId() ? last : null;
    // It gains if this clock stands still, and loses for as long as the request is on its way.
    long gained = lead - (known == null ? 0 : known.leadMicros());
    if (!limitsAge && gained <= limits.skew() && !witnesses.isInDoubt()) {
      return beforeWrite(NO);
    }
    if (known != null
        && known.wasConfirmed()
        && gained <= limits.agreement()
        && gained >= -limits.period()
        && isFromAnotherMachine(request)
        && witnesses.isSettled(arrived)) {
      return beforeWrite(YES);
    }
    return beforeWrite(
        witnesses
            .confirm()
            .thenApply(
                isConfirmed -> {
                  long found = lead - timeLostSince(arrived);
                  forgetOldClients(arrived.monotonic());
                  clients.set(
                      slot,
                      new ClientClock(
                          request.getClientId(), found, isConfirmed, arrived.monotonic()));
                  return isConfirmed;
                }));
  }

  /** One that is still there waits for witnesses once more. */
  private void forgetOldClients(long now) {
    if (now - sweptAt < REMEMBERED_FOR) {
      return;
    }
    sweptAt = now;
    for (int slot = 0; slot < CLIENTS_REMEMBERED; slot++) {
      ClientClock client = clients.get(slot);
      if (client != null && now - client.notedAt() > REMEMBERED_FOR) {
        clients.compareAndSet(slot, client, null);
      }
    }
  }

  private boolean isFromAnotherMachine(WriteRequest request) {
    return machine != 0 && request.getMachine() != 0 && request.getMachine() != machine;
  }

  /** By how much this clock has been set forwards since then. */
  private long timeLostSince(LocalClock.State then) {
    LocalClock.State now = clock.anchored().now();
    return now.offset() == null || then.offset() == null
        ? 0
        : now.offset().least() - then.offset().least() + then.missed();
  }
}
