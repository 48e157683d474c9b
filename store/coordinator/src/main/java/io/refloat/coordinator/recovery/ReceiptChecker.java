package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterHistory;
import io.refloat.coordinator.state.ClusterHistory.FencedEnd;
import io.refloat.coordinator.state.ClusterHistory.ReportedLoss;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.protocol.Limits;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.CheckReceiptsReply;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.admin.LogEnds;
import io.refloat.protocol.admin.OperationReceipt;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells clients where logs were fenced, and records it when one has seen more acknowledged. That
 * takes several disks that went back in time:
 * journal/bugs/two-old-disks-look-like-a-shorter-log.md. A client's word is only reported. If it
 * kept shards offline, any reader could stop the cluster. And it counts as a loss only from a role
 * that could have destroyed that data anyway, which a writer cannot: a log has every table's edits.
 * From others it is one of the {@link LossClaims}.
 */
public final class ReceiptChecker {
  private static final Logger log = LoggerFactory.getLogger(ReceiptChecker.class);

  /** Bounds what a hostile client can have recorded. A true report is repeated until it fits. */
  private static final int MOST_OPEN_LOSSES = 1024;

  private final Term term;
  private final LossClaims claims = new LossClaims();

  /** Ahead of the state, as news of heirs is. */
  private volatile ClusterHistory fences = ClusterHistory.NONE;

  /** A later fence could have another number under the next coordinator. */
  private volatile long lastDurable;

  public ReceiptChecker(Term term) {
    this.term = term;
  }

  public LossClaims claims() {
    return claims;
  }

  public void begin(ClusterState state) {
    fences = state.history();
    lastDurable = lastNumber();
  }

  /** Must come before any shard of that server is given to an heir. */
  void fenced(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      long end) {
    // Each term skips some, since a client may know of a record that old disks have lost.
    long number = Math.max(lastNumber() + 1, term.engine().generation() << Integer.SIZE);
    ClusterHistory news =
        ClusterHistory.of(new FencedEnd(number, server, end, transaction.clock()));
    fences = fences.with(news);
    transaction.change(new ClusterChange.HistoryRecorded(news));
    transaction.send(new Effect.Start(() -> lastDurable = number));
  }

  /** For any thread. */
  public LogEnds endsAfter(long known) {
    var reply =
        LogEnds.newBuilder().setFencesKnown(lastDurable).setGeneration(term.engine().generation());
    for (FencedEnd it : fences.fencedEnds().reversed()) {
      if (it.number() <= known) {
        break;
      }
      reply.addIncarnations(it.server().value()).addEnds(it.end());
    }
    return reply.build();
  }

  /** Must be called on the thread that was handed the request. */
  public CompletableFuture<CheckReceiptsReply> check(CheckReceiptsRequest request) {
    if (request.getOperationsCount() > Limits.MAX_OPERATION_RECEIPTS) {
      throw new IllegalArgumentException(
          "at most " + Limits.MAX_OPERATION_RECEIPTS + " operations are checked at a time");
    }
    Optional<CertificateHolder> caller = AccessControl.caller();
    return term.engine().transact(transaction -> check(transaction, request, caller));
  }

  private CheckReceiptsReply check(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CheckReceiptsRequest request,
      Optional<CertificateHolder> caller) {
    Optional<CertificateHolder> noAdmin =
        caller.filter(it -> !it.role().includes(AccessRole.ADMIN));
    var reply = CheckReceiptsReply.newBuilder().setLogEnds(endsAfter(request.getFencesKnown()));
    for (FencedEnd fence : fences.fencedEnds()) {
      long server = fence.server().value();
      long seenEnd = request.getSeenEndsOrDefault(server, 0);
      if (seenEnd > fence.end()
          && reportOrClaim(transaction, StorageLayout.serverLog(server), seenEnd, noAdmin)) {
        reply.addLostLogs(server);
      }
    }
    for (OperationReceipt seen : request.getOperationsList()) {
      if (lacksOperation(transaction, seen)
          && reportOrClaim(
              transaction, "operations/" + seen.getId(), seen.getSubmittedMicros(), noAdmin)) {
        reply.addLostOperations(seen.getId());
      }
    }
    return reply.build();
  }

  /** Reports it if a server was given a shard by a record that the procedure log has lost. */
  public static void checkEpoch(
      Transaction<ClusterState, ClusterChange, Effect> transaction, long epoch) {
    if (epoch > transaction.state().counters().epoch()) {
      report(transaction, "assignments/" + epoch);
    }
  }

  private long lastNumber() {
    return fences.fencedEnds().isEmpty() ? 0 : fences.fencedEnds().getLast().number();
  }

  /** Lets the clients that have missed this log or operation go on, now or when they find out. */
  public static void accept(
      Transaction<ClusterState, ClusterChange, Effect> transaction, String path) {
    transaction.change(
        new ClusterChange.HistoryRecorded(ClusterHistory.of(new ReportedLoss(path, true))));
  }

  /** Whether its id is unused or another's, or it may not complete. A forgotten one passes. */
  private static boolean lacksOperation(View<ClusterState> view, OperationReceipt seen) {
    if (seen.getId() <= 0) {
      return false;
    }
    var id = new ProcedureId(seen.getId());
    return view.procedure(id)
        .map(
            it ->
                it.submittedMicros() != seen.getSubmittedMicros()
                    || (seen.getCommitted() && !it.committed()))
        .orElseGet(() -> !view.wasIssued(id));
  }

  /**
   * The same as {@link #report}, unless the caller is a mere {@code claimant}. A claim's path has
   * what was {@code seen} in it, so that to accept a false one accepts no later true loss.
   */
  private boolean reportOrClaim(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      String path,
      long seen,
      Optional<CertificateHolder> claimant) {
    List<ReportedLoss> losses = transaction.state().history().losses();
    if (claimant.isEmpty() || losses.stream().anyMatch(it -> it.path().equals(path))) {
      return report(transaction, path);
    }
    String claim = path + "@" + seen;
    if (losses.contains(new ReportedLoss(claim, true))) {
      return false;
    }
    if (claims.add(claimant.get().name(), claim)) {
      log.warn("{} claims that {} is lost: see 'refloat lost list'", claimant.get(), claim);
    }
    return true;
  }

  /** Returns whether the loss is still to be accepted. */
  static boolean report(Transaction<ClusterState, ClusterChange, Effect> transaction, String path) {
    ClusterHistory history = transaction.state().history();
    if (history.losses().contains(new ReportedLoss(path, true))) {
      return false;
    }
    var loss = new ReportedLoss(path, false);
    if (!history.losses().contains(loss) && history.openLosses().size() < MOST_OPEN_LOSSES) {
      // Only once it is durable: a deposed coordinator lacks what its successor has done.
      transaction.send(
          new Effect.Start(
              () ->
                  log.error(
                      "A client or server saw more of {} acknowledged than shared storage has kept. A client's"
                          + " requests fail until that is given up with 'refloat lost abandon'",
                      path)));
      transaction.change(new ClusterChange.HistoryRecorded(ClusterHistory.of(loss)));
    }
    return true;
  }
}
