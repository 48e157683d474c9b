package io.refloat.coordinator.backup;

import com.google.common.base.Throwables;
import io.refloat.backup.BackupId;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.Transfer;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Address;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.CopyFilesRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** One transfer's way to the core and to the servers. Its methods block. */
record TransferContext(Term term, long operation, TransferOrder order, RequestPace pace) {
  /**
   * A transfer has about so many files in memory, at a kilobyte each, and copies them all before it
   * reads further pages. For 600 servers and a heap of 4 GB that is a hundred each.
   */
  static final long FILES_AT_ONCE = Runtime.getRuntime().maxMemory() >> 16;

  private static final long FIRST_POLL_MILLIS = 5;
  private static final long LONGEST_POLL_MILLIS = 100;

  /** The operation has been rolled back. */
  static final class RolledBackException extends RuntimeException {}

  /** Runs on the core's thread, and returns once all that it saw and did is durable. */
  <R> R onCore(BiFunction<Transaction<ClusterState, ClusterChange, Effect>, Transfer, R> work)
      throws InterruptedException {
    while (true) {
      try {
        return term.engine()
            .transact(
                it ->
                    work.apply(
                        it, it.state().transfer(operation).orElseThrow(RolledBackException::new)))
            .get();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof OverloadedException)) {
          Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
          throw new IllegalStateException(e);
        }
        term.environment().sleep(CopyDispatcher.REST);
      }
    }
  }

  Transfer update(BiFunction<ClusterState, Transfer, Transfer> change) throws InterruptedException {
    return onCore(
        (transaction, now) -> record(transaction, now, change.apply(transaction.state(), now)));
  }

  BackupId idOf(Transfer transfer) {
    return new BackupId(order.backup(), transfer.attempt());
  }

  /**
   * Has the servers copy some files, and returns them by path as they now are.
   *
   * @param bytesBefore how many of the transfer's {@code allBytes} come before these files
   */
  Map<String, BackupFile> copy(BackupId id, List<BackupFile> files, long bytesBefore, long allBytes)
      throws InterruptedException {
    var template =
        CopyFilesRequest.newBuilder()
            .setWhere(order.where().text())
            .setName(id.name())
            .setId(id.attempt())
            .setRestore(order.restore())
            .setBytesPerSecond(order.bytesPerSecond());
    var copies =
        new CopyDispatcher(term.network(), term.environment(), pace, template.build(), files);
    long bytesAfter = bytesBefore + copies.bytesLeft();
    for (long poll = FIRST_POLL_MILLIS; !copies.isDone(); poll++) {
      int percent =
          Math.clamp((bytesAfter - copies.bytesLeft()) * 99 / Math.max(allBytes, 1), 0, 99);
      copies.advance(reportAndListServers(percent));
      term.environment().sleep(Duration.ofMillis(Math.min(poll, LONGEST_POLL_MILLIS)));
    }
    return copies.copied();
  }

  private Set<Address> reportAndListServers(int percent) throws InterruptedException {
    return onCore(
        (transaction, now) -> {
          record(
              transaction, now, now.at(Transfer.Stage.COPYING, Math.max(percent, now.percent())));
          return transaction.state().servers().latest().stream()
              .filter(server -> server.stage() == ServerState.Stage.LIVE)
              .map(ServerState::address)
              .collect(Collectors.toCollection(LinkedHashSet::new));
        });
  }

  private static Transfer record(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Transfer now, Transfer next) {
    if (!next.equals(now)) {
      transaction.change(new ClusterChange.TransferRecorded(next));
    }
    return next;
  }
}
