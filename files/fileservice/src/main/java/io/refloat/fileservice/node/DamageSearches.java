package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.fileservice.node.CopyFile.Found;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Searches for the next valid frame behind damage. One can outlast the call that needs it, so a
 * retry joins it or gets its result, as long as the copy has not changed. Thread-safe.
 */
final class DamageSearches {
  /** A quicker search is simply made again. */
  private static final Duration SLOW = Duration.ofMillis(100);

  /** A caller may need all of a segment's nodes to answer one attempt, and others may be slower. */
  private static final Duration KEPT = Duration.ofMinutes(10);

  /** So that retries do not hold all of a pool's threads. */
  private static final Duration LONGEST_JOIN = Duration.ofSeconds(5);

  private record Question(SegmentId segment, CopyFolder.Version version, long offset, long end) {}

  private final Environment environment;
  private final CopyStore store;
  private final CopyFolder folder;
  private final Map<Question, CompletableFuture<Found>> searches = new ConcurrentHashMap<>();

  DamageSearches(Environment environment, CopyStore store, CopyFolder folder) {
    this.environment = environment;
    this.store = store;
    this.folder = folder;
  }

  /** Opens a copy to read, as {@link CopyFolder#openToRead} does, with its searches shared. */
  CopyFile open(SegmentId segment) throws IOException {
    if (store.live(segment).filter(copy -> !copy.isRevoked()).isPresent()) {
      // An append may change neither the size, which is padded, nor the file system's coarse time.
      return folder.openToRead(segment);
    }
    // First, so that what is found in a replaced copy never passes for its successor's.
    CopyFolder.Version version = folder.version(segment);
    return folder
        .openToRead(segment)
        .sharing(
            (offset, end, search) -> share(new Question(segment, version, offset, end), search));
  }

  private Found share(Question question, DiskThreads.Work<Found> search) throws IOException {
    var result = new CompletableFuture<Found>();
    CompletableFuture<Found> earlier = searches.putIfAbsent(question, result);
    if (earlier != null) {
      return join(earlier);
    }
    long beganNanos = environment.nanos();
    Found found;
    try {
      found = search.run();
    } catch (IOException | RuntimeException | Error e) {
      searches.remove(question);
      result.completeExceptionally(e);
      throw e;
    }
    if (environment.since(beganNanos).compareTo(SLOW) < 0) {
      searches.remove(question);
    } else {
      environment.after(KEPT, () -> searches.remove(question));
    }
    result.complete(found);
    return found;
  }

  private Found join(CompletableFuture<Found> search) throws IOException {
    try {
      return environment.await(search, LONGEST_JOIN);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw FileNodeErrors.unavailable("the search past a damaged frame is still going on");
    }
  }
}
