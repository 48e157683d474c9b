package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Finds files by name, with one call to the catalog at a time for all who are waiting. Thread-safe.
 */
final class FileLookups {
  private static final int NAMES_PER_CALL = 1_000;

  private final Environment environment;
  private final NamespaceClient names;
  private final Metrics.Counter lookedUp;

  private final RequestBatcher<StoragePath, EntryReply> batcher;

  FileLookups(Environment environment, NamespaceClient names) {
    this.environment = environment;
    this.names = names;
    this.batcher =
        new RequestBatcher<>(
            environment,
            RequestBatcher.Gathering.ONE_CALL_AT_A_TIME,
            NAMES_PER_CALL,
            names::lookUpFiles);
    this.lookedUp =
        environment
            .metrics()
            .counter("refloat_file_lookups_total", "Files that were looked up in the catalog.");
  }

  Segment file(StoragePath path) {
    try {
      return NamespaceClient.fileIn(environment.await(begin(path), names.patience()), path);
    } catch (ExecutionException e) {
      throw unavailable(path, String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw unavailable(path, "no leader of the catalog answered in time", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw unavailable(path, "interrupted while calling the catalog", e);
    }
  }

  /** Never blocks. */
  CompletableFuture<EntryReply> begin(StoragePath path) {
    lookedUp.increment();
    return batcher.begin(path);
  }

  private static StorageException unavailable(StoragePath path, String why, Exception cause) {
    return new StorageException(Reason.UNAVAILABLE, "cannot find " + path + ": " + why, cause);
  }
}
