package io.refloat.server;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * Does to a scratch log what a new incarnation must do to its own, to see whether it would work.
 */
final class WalWriteCheck {
  private WalWriteCheck() {}

  /**
   * Gives what went wrong, if anything. The log lies among the files of the incarnation that has
   * {@code ended}, so the coordinator collects it if it is left behind.
   */
  static Optional<String> run(ProcessContext process, long ended, int attempt)
      throws InterruptedException {
    var path = new StoragePath(StorageLayout.aheadFolder(ended) + "trial-" + attempt);
    SharedStorage storage = process.storage();
    try (LogWriter writer = storage.createLog(path)) {
      writer.append(new byte[0]).get();
      return Optional.empty();
    } catch (StorageException | ExecutionException e) {
      return Optional.of(e.toString());
    } finally {
      // Deleting a log fences it first, which the join need not wait for.
      process.environment().start("delete trial log", () -> discard(storage, path));
    }
  }

  private static void discard(SharedStorage storage, StoragePath path) {
    try {
      storage.delete(path);
    } catch (StorageException e) {
      // It is left for the coordinator.
    }
  }
}
