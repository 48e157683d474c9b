package io.refloat.server.rpc;

import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.server.scheduling.Admission;
import io.refloat.server.scheduling.Caller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges the patient writes that one beat has read. With many clients each write is a call of its
 * own, and admitting, timing and answering a call costs more than its shard does. Only calls that
 * would get the same terms are merged. See journal/decisions/merged-calls.md. Thread-safe.
 */
final class WriteMerger {
  /**
   * All that decides how the door and the check of time treat a call.
   *
   * @param needsClock whether a change's timestamp or expiry is the server's to decide
   * @param isHeld such calls last long, and so would the memory of any that were merged with them
   */
  record Kind(
      DataService.Desk desk,
      Caller caller,
      long table,
      boolean isHasty,
      boolean limitsAge,
      boolean needsClock,
      boolean isHeld) {
    /** Spelled out, since it is asked for each call, and a desk is only ever equal to itself. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Kind it
          && desk == it.desk
          && table == it.table
          && isHasty == it.isHasty
          && limitsAge == it.limitsAge
          && needsClock == it.needsClock
          && isHeld == it.isHeld
          && caller.equals(it.caller);
    }

    @Override
    public int hashCode() {
      return 31 * caller.name().hashCode() + Long.hashCode(table);
    }
  }

  private record Batch(Kind kind, MergedWrites writes) {}

  private final Executor afterTurn;
  private final BiConsumer<Kind, MergedWrites> admit;
  private final Runnable afterBeat;
  private final Runnable admitAll = this::admitAll;

  // Guarded by this.
  private final Map<Kind, MergedWrites> filling = new HashMap<>();
  private List<Batch> inOrder = new ArrayList<>();

  WriteMerger(Executor afterTurn, BiConsumer<Kind, MergedWrites> admit, Runnable afterBeat) {
    this.afterBeat = afterBeat;
    this.afterTurn = afterTurn;
    this.admit = admit;
  }

  /** False if the call must go alone. Otherwise it is admitted when this thread's turn ends. */
  boolean tryAdd(
      DataService.Desk desk, Caller caller, ArrivedCall<WriteRequest, Outcome, WriteReply> call) {
    Kind kind = kindOf(desk, caller, call);
    if (kind == null) {
      return false;
    }
    boolean isFirst;
    synchronized (this) {
      isFirst = inOrder.isEmpty();
      MergedWrites writes = filling.get(kind);
      if (writes == null || !writes.tryAdd(call)) {
        writes = new MergedWrites();
        if (!writes.tryAdd(call)) {
          return false;
        }
        filling.put(kind, writes);
        inOrder.add(new Batch(kind, writes));
      }
    }
    if (isFirst) {
      afterTurn.execute(admitAll);
    }
    return true;
  }

  private static @Nullable Kind kindOf(
      DataService.Desk desk, Caller caller, ArrivedCall<WriteRequest, Outcome, WriteReply> call) {
    WriteRequest request = call.request();
    int count = request.getChangesCount();
    // A gateway's deadlines are exact, and count from the moment of arrival.
    if (!request.getPatient() || request.hasSentAt() || call.tickets() == null || count == 0) {
      return null;
    }
    if (request.getOrigin().getBulk()) {
      return null; // it has a pace of its own
    }
    long table = 0;
    boolean limitsAge = false;
    for (int index = 0; index < count; index++) {
      Change change = request.getChanges(index);
      HostedShard shard = desk.shards().find(new HostedShardId(change.getShardId()));
      if (shard == null
          || (index > 0 && shard.table() != table)
          || WriteHandler.readsValues(change)) {
        return null;
      }
      table = shard.table();
      limitsAge |= shard.schema().limitsAge();
    }
    return new Kind(
        desk,
        caller,
        table,
        Admission.isHasty(
            request.getOrigin(), count - 1, request.getChanges(count - 1).getTimeoutMillis()),
        limitsAge,
        limitsAge || TimeChecks.leavesATimestampToTheServer(request),
        call.isHeld());
  }

  private void admitAll() {
    List<Batch> all;
    synchronized (this) {
      all = inOrder;
      inOrder = new ArrayList<>();
      filling.clear();
    }
    for (Batch batch : all) {
      try {
        admit.accept(batch.kind, batch.writes);
      } catch (RuntimeException e) {
        batch.writes.members.forEach(member -> member.call.reply().completeExceptionally(e));
      }
    }
    afterBeat.run();
  }
}
