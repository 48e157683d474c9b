package io.refloat.coordinator.api;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.coordinator.access.CallerRights;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.LoadStamps;
import io.refloat.coordinator.state.StagedLoad;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.procedure.Engine;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.protocol.Limits;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.bulkload.LoadStamp;
import io.refloat.protocol.bulkload.RecordStagedFileReply;
import io.refloat.protocol.bulkload.RecordStagedFileRequest;
import io.refloat.protocol.bulkload.RenewLoadReply;
import io.refloat.protocol.bulkload.RenewLoadRequest;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.security.Rights;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Clients renew their bulk loads here, and servers report the files that they have written. */
public final class StagingService {
  private static final int MOST_FILES = 250_000;
  private static final int RECORDS_PER_LEASE = 12;

  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final CallerRights callers;

  public StagingService(Engine<ClusterState, ClusterChange, Effect> engine, CallerRights callers) {
    this.engine = engine;
    this.callers = callers;
  }

  /** Waits for the first step of a load that has only just been submitted. */
  public CompletableFuture<RenewLoadReply> renew(RenewLoadRequest request) {
    Rights rights = callers.of(Proxies.ITSELF);
    rights.requireOwningAny();
    if (request.hasProposed() && rights.tenant().isPresent()) {
      throw rights.denial("may not choose the timestamp of a load");
    }
    long id = request.getLoad();
    return engine
        .watch(
            new StagedLoad.Key(id), Limits.CALL_TIMEOUT, view -> !isAboutToBegin(view, id), _ -> id)
        .thenCompose(_ -> engine.transact(transaction -> renew(transaction, request, rights)));
  }

  private static RenewLoadReply renew(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      RenewLoadRequest request,
      Rights rights) {
    transaction
        .state()
        .load(request.getLoad())
        .ifPresent(it -> rights.require(Level.OWN, it.schema().name()));
    StagedLoad load = live(transaction, request.getLoad());
    noteAlive(transaction, load, Math.clamp(request.getPercent(), load.percent(), 100));
    return RenewLoadReply.newBuilder()
        .setFolderEpoch(load.folder().value())
        .setSchema(StateWire.schemaToServe(load.schema()))
        .addAllStamps(
            request.hasProposed() ? settle(transaction, load, request.getProposed()) : List.of())
        .build();
  }

  /** Returns the stamps that count for the rows of a proposed one. */
  private static List<LoadStamp> settle(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      StagedLoad load,
      LoadStamp proposal) {
    LoadStamps.Stamp proposed = StateWire.stamp(proposal);
    LoadStamps stamps = load.stamps();
    if (!stamps.cover(proposed.rows())
        && transaction.state().loads().stream()
            .noneMatch(it -> it.mayShareStampWith(load, proposed))) {
      transaction.change(new ClusterChange.LoadStamped(load.id(), proposed));
      stamps = stamps.plus(proposed);
    }
    return stamps.within(proposed.rows()).stream().map(StateWire::stamp).toList();
  }

  /** A file that is refused is left to the sweep. */
  public CompletableFuture<RecordStagedFileReply> recordFile(RecordStagedFileRequest request) {
    return engine.transact(
        transaction -> {
          StagedLoad load = live(transaction, request.getLoad());
          if (load.sealed()) {
            throw refusal("the files of bulk load " + load.id() + " have been chosen already");
          }
          if (load.files().size() >= MOST_FILES) {
            throw refusal("a bulk load has at most " + MOST_FILES + " files");
          }
          if (transaction.state().loads().stream().mapToLong(StagedLoad::heapBytes).sum()
              >= StagedLoad.MOST_HEAP_BYTES) {
            throw refusal(
                "the files of all bulk loads fill an eighth of the coordinator's heap; write fewer and larger ones, or enlarge it");
          }
          requireSpace(transaction.state(), load, request.getFile().getBytes());
          noteAlive(transaction, load, load.percent());
          transaction.change(
              new ClusterChange.FileStaged(load.id(), StateWire.file(request.getFile())));
          return RecordStagedFileReply.getDefaultInstance();
        });
  }

  private static void requireSpace(ClusterState state, StagedLoad load, long bytes) {
    Optional<String> why = TableSpace.refusal(state, load.schema().name(), bytes);
    if (why.isPresent()) {
      throw Status.OUT_OF_RANGE.withDescription(why.get()).asRuntimeException();
    }
  }

  private static void noteAlive(
      Transaction<ClusterState, ClusterChange, Effect> transaction, StagedLoad load, int percent) {
    Duration now = transaction.clock().truncatedTo(ChronoUnit.MILLIS);
    if (percent != load.percent()
        || now.minus(load.renewed()).compareTo(StagedLoad.LEASE.dividedBy(RECORDS_PER_LEASE)) > 0) {
      transaction.change(new ClusterChange.LoadRenewed(load.id(), now, percent));
    }
  }

  private static boolean isAboutToBegin(View<ClusterState> view, long id) {
    return view.state().load(id).isEmpty()
        && view.procedure(new ProcedureId(id)).filter(it -> !it.ended()).isPresent();
  }

  private static StagedLoad live(View<ClusterState> view, long id) {
    StagedLoad load =
        view.state()
            .load(id)
            .orElseThrow(
                () ->
                    refusal(
                        "bulk load %d has ended, or never began: see 'refloat op show %d'"
                            .formatted(id, id)));
    Optional<String> misfit = load.misfitIn(view.state());
    if (misfit.isPresent()) {
      throw refusal(misfit.get());
    }
    return load;
  }

  private static StatusRuntimeException refusal(String why) {
    return Status.FAILED_PRECONDITION.withDescription(why).asRuntimeException();
  }
}
