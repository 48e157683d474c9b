package io.refloat.client;

import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.UpgradeStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Below version 6 a cluster keeps no undo, so a drop or an alteration may delete cells there only
 * if it purges. A coordinator cannot see to that, since clients of that version have no way to ask
 * for a purge. Thread-safe.
 */
final class UndoCheck {
  private static final String NO_UNDO =
      "this could not be undone until the cluster's upgrade is finalized: run 'refloat upgrade finalize' first, or add --purge, which in Java is purging()";

  /** In every build's refusal of an alteration that must keep cells. */
  private static final String LOSES_CELLS = "' would lose ";

  /** A cluster's version only rises, so once it does, nobody need ask again. */
  private volatile boolean keepsUndo;

  /** Submits the request as the cluster's version allows, or fails with {@code INVALID}. */
  CompletableFuture<SubmitReply> submit(
      SubmitRequest request,
      Supplier<CompletableFuture<ClusterStatus>> status,
      Supplier<CompletableFuture<UpgradeStatus>> upgrade,
      Function<SubmitRequest, CompletableFuture<SubmitReply>> send) {
    boolean mayDelete =
        request.hasDropTable()
            || (request.hasAlterTable() && !request.getAlterTable().getKeepsCells());
    if (keepsUndo || !mayDelete) {
      return send.apply(request);
    }
    return status
        .get()
        .thenCompose(
            it ->
                it.getClusterVersion() != 0
                    ? submitAt(it.getClusterVersion(), request, send)
                    : upgrade.get().thenCompose(old -> submitToOldBuild(old, request, send)));
  }

  /** One from before version 7 answers only the slower question, and may know of no purges. */
  private CompletableFuture<SubmitReply> submitToOldBuild(
      UpgradeStatus cluster,
      SubmitRequest request,
      Function<SubmitRequest, CompletableFuture<SubmitReply>> send) {
    return request.getPurge() && cluster.getActiveVersion() < ClusterVersion.V6.number()
        ? send.apply(request.toBuilder().clearPurge().build())
        : submitAt(cluster.getActiveVersion(), request, send);
  }

  private CompletableFuture<SubmitReply> submitAt(
      int version,
      SubmitRequest request,
      Function<SubmitRequest, CompletableFuture<SubmitReply>> send) {
    if (version >= ClusterVersion.V6.number()) {
      keepsUndo = true;
    }
    if (keepsUndo || request.getPurge()) {
      return send.apply(request);
    }
    if (request.hasDropTable()) {
      throw RefloatException.invalid(NO_UNDO);
    }
    SubmitRequest.Builder harmless = request.toBuilder();
    harmless.getAlterTableBuilder().setKeepsCells(true);
    return send.apply(harmless.build())
        .exceptionally(
            failure -> {
              RefloatException told = RefloatException.from(failure, true);
              throw String.valueOf(told.getMessage()).contains(LOSES_CELLS)
                  ? RefloatException.invalid(NO_UNDO)
                  : told;
            });
  }
}
