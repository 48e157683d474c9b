package io.refloat.server.rpc;

import io.refloat.environment.VersionGate;
import io.refloat.protocol.Callers;
import io.refloat.protocol.Limits;
import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.data.ChangeOrBuilder;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.security.Rights;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.hosting.HostingContext;
import io.refloat.server.maintenance.MaintenanceScheduler;
import io.refloat.server.tenants.AccessChecks;
import io.refloat.server.tenants.TenantLimits;
import io.refloat.server.wal.FenceCheck;
import io.refloat.server.wal.WriteAheadLog;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Outcome.Barred;
import io.refloat.shard.model.Outcome.Invalid;
import io.refloat.shard.model.Sender;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The write path. A request gives each change to its shard, which queues an edit for the log, and
 * commits them together. The log's step answers it, when it has applied the last of them.
 */
public final class WriteHandler {
  /** A change that is refused for this has changed nothing, and its client sends it again. */
  private static final long MOST_VALUE_BYTES_PER_CALL = 4 << 20;

  private final HostedShards shards;
  private final HostingContext host;
  private final MaintenanceScheduler upkeep;
  private final FenceCheck fenceCheck;
  private final AccessChecks access;
  private final TenantLimits limits;
  private final VersionGate version;
  private final TransitTime transit;
  private final RetriedRows retried = new RetriedRows();

  public WriteHandler(
      HostedShards shards,
      HostingContext host,
      MaintenanceScheduler upkeep,
      FenceCheck fenceCheck,
      AccessChecks access,
      TenantLimits limits,
      long incarnation,
      VersionGate version) {
    this.access = access;
    this.limits = limits;
    this.version = version;
    this.shards = shards;
    this.host = host;
    this.upkeep = upkeep;
    this.fenceCheck = fenceCheck;
    this.transit = new TransitTime(incarnation, host.lifetime().environment());
  }

  /** Null for a request that may have been on its way for too long. */
  @Nullable RowOperations<Outcome, WriteReply> of(WriteRequest request) {
    WriteRequest timely = transit.takenOff(request);
    return timely == null ? null : new ChangeBatch(timely);
  }

  WriteReply refuseAsHeldUp(WriteRequest request) {
    var reply = refuse(request, RequestRefusals.HELD_UP).toBuilder().setNow(transit.now());
    // This is the first that an idle gateway hears
    reply.getProgressBuilder().setClusterVersion(version.activeAtLeast().number());
    return reply.build();
  }

  static WriteReply refuse(WriteRequest request, Refusal refusal) {
    return WriteReply.newBuilder()
        .addAllOutcomes(Collections.nCopies(request.getChangesCount(), ReplyWire.refused(refusal)))
        .build();
  }

  private void commit(WriteRequest request) {
    WriteAheadLog log = host.log();
    if (LingerPolicy.isWorthwhile(request.getChangesCount(), request.getSerializedSize())) {
      log.commit();
    } else {
      log.commitFew();
    }
  }

  private Supplier<Outcome> begin(
      WriteRequest request,
      long arrivedNanos,
      int index,
      Sender sender,
      Rights rights,
      FamilyNews news,
      ReadScope scope) {
    if (host.lifetime().isOver()) {
      return refusing(RequestRefusals.NOT_HERE);
    }
    var sent = request.getChanges(index);
    try {
      FeatureCheck.require(sent, version);
      Change change = RequestWire.change(request, index, sender);
      return switch (OwnershipCheck.find(
          shards, sent.getShardId(), change.row(), rights, Level.WRITE)) {
        case OwnershipCheck.Elsewhere(Refusal refusal) ->
            refusal.getDenied() ? new Denied(refusal) : refusing(refusal);
        case OwnershipCheck.Here here -> {
          Refusal changed =
              news.refusalOf(
                  here.hosted().schema(),
                  sent.hasFamilySet(),
                  sent.getFamilySet(),
                  sent.hasDroppedFamilies());
          if (changed != null) {
            yield refusing(changed);
          }
          if (sent.getDroppedFamilies().getNamesCount() > 0) {
            change.requireNoneOf(Set.copyOf(sent.getDroppedFamilies().getNamesList()));
          }
          Refusal noRoom =
              SpaceCheck.refusalOf(
                  sent, upkeep.space(), limits.refusalIfFull(here.hosted().schema().tableName()));
          Refusal overload = noRoom != null ? noRoom : overloadOf(here.hosted());
          if (overload != null) {
            yield refusing(overload);
          }
          Change named = sent.hasSharedId() ? change.withTokenOf(here.hosted().schema()) : change;
          long familySet = familySetFor(sent, here.hosted());
          if (!RetriedRows.concerns(sent)) {
            yield new Begun(familySet, here.shard().write(named, scope));
          }
          var times =
              new RetriedRows.Times(
                  request.getSentAt().getNanos(), arrivedNanos, here.hosted().openedNanos());
          var outcome =
              retried.unlessOvertaken(sent, times, () -> here.shard().write(named, scope));
          yield outcome == null
              ? refusing(RequestRefusals.OVERTAKEN)
              : new Begun(familySet, outcome);
        }
      };
    } catch (ReadScope.WouldWaitException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      Refusal refusal =
          e instanceof RuntimeException failure ? RequestRefusals.forFailure(failure, scope) : null;
      if (refusal == null) {
        host.lifetime().endByBug(e); // the change may be half made
      }
      return refusing(refusal != null ? refusal : RequestRefusals.UNCERTAIN);
    } finally {
      scope.dropResult();
    }
  }

  static boolean readsValues(ChangeOrBuilder change) {
    for (int i = 0; i < change.getMutationsCount(); i++) {
      if (change.getMutations(i).hasReadValue()) {
        return true;
      }
    }
    return false;
  }

  private static long familySetFor(ChangeOrBuilder change, HostedShard shard) {
    boolean asks = change.hasFamilySet() && change.getFamilySet() == 0;
    return asks ? shard.schema().familySet().token() : 0;
  }

  private @Nullable Refusal overloadOf(HostedShard shard) {
    String ofServer = upkeep.overload(shard);
    if (ofServer != null) {
      return RequestRefusals.serverOverloaded(ofServer);
    }
    String ofShard = shard.overload();
    return ofShard == null ? null : RequestRefusals.overloaded(ofShard);
  }

  private static Supplier<Outcome> refusing(Refusal refusal) {
    return () -> ReplyWire.refused(refusal);
  }

  private record Denied(Refusal refusal) implements Supplier<Outcome> {
    @Override
    public Outcome get() {
      return ReplyWire.refused(refusal);
    }
  }

  /** A change that its shard has judged, or has given to the log. */
  private record Begun(long familySet, CompletableFuture<io.refloat.shard.model.Outcome> outcome)
      implements Supplier<Outcome> {
    @Override
    public Outcome get() {
      Outcome answer = ReplyWire.outcome(outcome.join());
      return familySet == 0 ? answer : answer.toBuilder().setFamilySet(familySet).build();
    }

    static boolean isInvalid(Supplier<Outcome> attempt) {
      if (attempt instanceof Denied) {
        return true;
      }
      return attempt instanceof Begun begun
          && switch (begun.outcome.getNow(null)) {
            case Invalid _, Barred _ -> true;
            case null, default -> false;
          };
    }
  }

  private final class ChangeBatch implements Changes, RowOperations<Outcome, WriteReply> {
    private final WriteRequest request;
    private final FamilyNews news;
    private final Rights rights;
    private final Sender sender = Callers.current().hashed(Sender::new);
    private final long arrivedNanos = host.lifetime().environment().nanos();

    /** Those that its outcomes have, and the most that each change under way may add. */
    private final AtomicLong valueBytes = new AtomicLong();

    ChangeBatch(WriteRequest request) {
      rights = access.of(request.getOrigin());
      news = new FamilyNews(request.getLearnsFamilies());
      this.request = request;
    }

    @Override
    public int count() {
      return request.getChangesCount();
    }

    @Override
    public long parts() {
      long parts = 0;
      for (int index = 0; index < count(); index++) {
        var change = request.getChanges(index);
        var selection = change.getCondition().getSelection();
        parts += change.getMutationsCount();
        parts += selection.getFamiliesCount() + selection.getColumnsCount();
      }
      return parts;
    }

    @Override
    public Item item(int index) {
      var change = request.getChanges(index);
      return new Item(change.getShardId(), change.getTimeoutMillis(), change.getRow());
    }

    @Override
    public int bytesWritten(int index) {
      return request.getChanges(index).getSerializedSize();
    }

    @Override
    public Supplier<Outcome> begin(int index, ReadScope scope) {
      if (!readsValues(request.getChanges(index))) {
        return WriteHandler.this.begin(request, arrivedNanos, index, sender, rights, news, scope);
      }
      try {
        return valueBytes.addAndGet(Limits.MAX_RETURNED_BYTES) > MOST_VALUE_BYTES_PER_CALL
            ? refusing(RequestRefusals.REPLY_FULL)
            : WriteHandler.this.begin(request, arrivedNanos, index, sender, rights, news, scope);
      } finally {
        valueBytes.addAndGet(scope.valueBytes() - Limits.MAX_RETURNED_BYTES);
      }
    }

    @Override
    public boolean isPatient() {
      return request.getPatient();
    }

    @Override
    public boolean isSmall() {
      return Changes.super.isSmall() && request.getSerializedSize() <= ReadScope.MOST_BRIEF_BYTES;
    }

    @Override
    public CompletableFuture<List<Outcome>> finish(List<Supplier<Outcome>> begun) {
      var outcomes = new CompletableFuture<List<Outcome>>();
      completeOnceDecided(begun, outcomes);
      commit(request);
      for (Supplier<Outcome> attempt : begun) {
        if (Begun.isInvalid(attempt)) {
          // A replaced server may not have heard of a new family, setting or grant, so its verdict
          // must be confirmed.
          return outcomes.thenCombine(
              fenceCheck.fresh(), (all, isOwner) -> isOwner ? all : outcomesOf(begun, true));
        }
      }
      return outcomes;
    }

    /** From the last, since edits are applied in order, and so one wait is usually enough. */
    private void completeOnceDecided(
        List<Supplier<Outcome>> attempts, CompletableFuture<List<Outcome>> outcomes) {
      for (int i = attempts.size() - 1; i >= 0; i--) {
        if (attempts.get(i) instanceof Begun last && !last.outcome().isDone()) {
          last.outcome().thenRun(() -> completeOnceDecided(attempts, outcomes));
          return;
        }
      }
      try {
        outcomes.complete(outcomesOf(attempts, false));
      } catch (RuntimeException | Error e) {
        outcomes.completeExceptionally(e);
      }
    }

    private List<Outcome> outcomesOf(List<Supplier<Outcome>> begun, boolean replaced) {
      var outcomes = new ArrayList<Outcome>(begun.size());
      for (Supplier<Outcome> attempt : begun) {
        outcomes.add(
            replaced && Begun.isInvalid(attempt)
                ? refused(RequestRefusals.NOT_HERE)
                : attempt.get());
      }
      return outcomes;
    }

    @Override
    public int replyBytes(Outcome answer) {
      return 0;
    }

    @Override
    public WriteReply reply(List<Outcome> answers, Progress progress) {
      var reply = WriteReply.newBuilder().setTimeMicros(host.clock().expiry().micros());
      if (request.hasSentAt()) {
        reply.setNow(transit.now());
      }
      return reply.addAllOutcomes(answers).setProgress(progress).build();
    }
  }
}
