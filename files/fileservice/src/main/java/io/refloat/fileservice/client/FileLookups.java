package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Finds files by name, with one call to the catalog at a time for all who are waiting. Nobody joins
 * a call that has begun, so each answer is as fresh as that of a call of its own. Thread-safe.
 */
final class FileLookups {
  private static final int NAMES_PER_CALL = 1_000;

  private final Environment environment;
  private final NamespaceClient names;
  private final Metrics.Counter lookedUp;

  // Guarded by this.
  private final Queue<Lookup> waiting = new ArrayDeque<>();
  private boolean asking;

  private record Lookup(StoragePath path, CompletableFuture<EntryReply> entry) {}

  FileLookups(Environment environment, NamespaceClient names) {
    this.environment = environment;
    this.names = names;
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
    var lookup = new Lookup(path, new CompletableFuture<>());
    lookedUp.increment();
    if (enqueue(lookup)) {
      environment.start("look-up-files", this::askUntilNobodyWaits);
    }
    return lookup.entry();
  }

  /** Returns whether nobody is asking yet. */
  private synchronized boolean enqueue(Lookup lookup) {
    waiting.add(lookup);
    boolean isFirst = !asking;
    asking = true;
    return isFirst;
  }

  private synchronized List<Lookup> takeWaiting() {
    var taken = new ArrayList<Lookup>();
    while (!waiting.isEmpty() && taken.size() < NAMES_PER_CALL) {
      taken.add(waiting.remove());
    }
    asking = !taken.isEmpty();
    return taken;
  }

  private void askUntilNobodyWaits() {
    for (List<Lookup> lookups = takeWaiting(); !lookups.isEmpty(); lookups = takeWaiting()) {
      ask(lookups);
    }
  }

  private void ask(List<Lookup> lookups) {
    try {
      List<EntryReply> entries = names.lookUpFiles(lookups.stream().map(Lookup::path).toList());
      for (int i = 0; i < lookups.size(); i++) {
        lookups.get(i).entry().complete(entries.get(i));
      }
    } catch (RuntimeException e) {
      lookups.forEach(lookup -> lookup.entry().completeExceptionally(e));
    }
  }

  private static StorageException unavailable(StoragePath path, String why, Exception cause) {
    return new StorageException(Reason.UNAVAILABLE, "cannot find " + path + ": " + why, cause);
  }
}
