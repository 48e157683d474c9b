package io.refloat.coordinator.access;

import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.SubmitRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps one owner from filling the engine with its operations, or with their tokens, which are kept
 * for a day. Either would keep out the admin who comes to stop it. A new coordinator counts afresh.
 * For the core's thread.
 */
public final class OwnerPace {
  /** A large request counts as one more for each so many bytes. */
  private static final int BYTES_PER_PLACE = 4_096;

  private static final int MOST_LIVE = 1_000;
  private static final long RECOUNT_MICROS = 100_000;
  private static final int BURST = 10_000;

  /** So about 100,000 a day, where a heap of 4 GB has room for over five million. */
  private static final Duration EACH_AFTER_THE_BURST = Duration.ofSeconds(1);

  private static final class Account {
    final Map<ProcedureId, Integer> places = new LinkedHashMap<>();

    /** When it will have its whole burst again. */
    Duration rested = Duration.ZERO;

    int taken;
    long countedMicros;

    /** Not for each request of a flood, since that would keep the core busy. */
    void recount(View<?> view) {
      if (Math.abs(view.wallMicros() - countedMicros) >= RECOUNT_MICROS) {
        countedMicros = view.wallMicros();
        places.keySet().removeIf(id -> view.procedure(id).map(ProcedureStatus::ended).orElse(true));
        taken = places.values().stream().mapToInt(Integer::intValue).sum();
      }
    }
  }

  private final Map<String, Account> accounts = new HashMap<>();

  /** Throws {@link OverloadedException} unless the owner may submit one more. */
  public void requireRoom(String owner, SubmitRequest request, View<?> view) {
    if (view.isShortOfTokens()) {
      throw new OverloadedException("the room that is left for operations is kept for admins");
    }
    Account account = accounts.computeIfAbsent(owner, _ -> new Account());
    if (account.taken >= MOST_LIVE) {
      account.recount(view);
    }
    // Its staged loads may have every place, and this is how they end.
    if (account.taken >= (request.hasAttachFiles() ? 2 * MOST_LIVE : MOST_LIVE)) {
      throw new OverloadedException(
          "%s may have %d operations at once, or fewer large ones: wait for some, or cancel them"
              .formatted(owner, MOST_LIVE));
    }
    if (account.rested.minus(view.clock()).dividedBy(EACH_AFTER_THE_BURST) >= BURST) {
      throw new OverloadedException(
          "%s has submitted over %d operations of late, and may now submit one a second"
              .formatted(owner, BURST));
    }
  }

  public void submitted(String owner, SubmitRequest request, ProcedureId id, View<?> view) {
    Account account = accounts.computeIfAbsent(owner, _ -> new Account());
    int places = 1 + request.getSerializedSize() / BYTES_PER_PLACE;
    account.places.put(id, places);
    account.taken += places;
    Duration from = account.rested.compareTo(view.clock()) > 0 ? account.rested : view.clock();
    account.rested = from.plus(EACH_AFTER_THE_BURST);
  }
}
