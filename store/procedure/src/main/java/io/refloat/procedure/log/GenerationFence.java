package io.refloat.procedure.log;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences a generation's log and its twin at once. Either stops the writer, which needs both. */
public final class GenerationFence {
  private static final Logger log = LoggerFactory.getLogger(GenerationFence.class);

  private final ProcedureStore<?, ?, ?> archive;
  private final Duration forTheOther;

  /**
   * The slower fence is waited for, {@code forTheOther} at most, because the quicker may be of a
   * log whose disks have gone back in time.
   */
  public GenerationFence(ProcedureStore<?, ?, ?> archive, Duration forTheOther) {
    this.archive = archive;
    this.forTheOther = forTheOther;
  }

  /**
   * Returns where each log that was fenced ends, or throws if none was.
   *
   * @param least the entries that are known to count. A log that is shorter has lost some
   */
  public Map<StoragePath, Long> fence(long generation, long least) {
    var fences = new LinkedHashMap<StoragePath, CompletableFuture<Long>>();
    archive.layout().logsOf(generation).forEach(path -> fences.put(path, begin(path, least)));
    await(fences);
    var ends = new LinkedHashMap<StoragePath, Long>();
    fences.forEach(
        (path, fence) -> {
          if (fence.state() == CompletableFuture.State.SUCCESS) {
            ends.put(path, fence.resultNow());
          } else if (fence.state() == CompletableFuture.State.FAILED) {
            archive.failures().noteIfBug("fencing " + path, fence.exceptionNow());
          }
        });
    if (ends.isEmpty()) {
      throw fences.values().stream()
          .map(
              it ->
                  it.exceptionNow() instanceof RuntimeException e
                      ? e
                      : new IllegalStateException(it.exceptionNow()))
          .reduce(GenerationFence::moreHopeful)
          .orElseThrow();
    }
    return ends;
  }

  /** Of two logs' failures, one that may pass; or else the first. */
  static RuntimeException moreHopeful(RuntimeException first, RuntimeException second) {
    return mayPass(second) && !mayPass(first) ? second : first;
  }

  static boolean mayPass(RuntimeException failure) {
    return failure instanceof StorageException trouble && trouble.reason() == Reason.UNAVAILABLE;
  }

  private CompletableFuture<Long> begin(StoragePath path, long least) {
    return CompletableFuture.supplyAsync(
        () -> {
          long end = archive.storage().fenceExistingLog(path).end();
          if (end < least) {
            throw new LogGapException("it ends at entry " + end);
          }
          return end;
        },
        work -> archive.environment().start("fence " + path, work));
  }

  private void await(Map<StoragePath, CompletableFuture<Long>> fences) {
    Environment environment = archive.environment();
    CompletableFuture<Boolean> all =
        CompletableFuture.allOf(fences.values().toArray(CompletableFuture[]::new))
            .handle((_, _) -> true);
    CompletableFuture<Boolean> enough = all.copy();
    fences.values().forEach(fence -> fence.thenRun(() -> enough.complete(true)));
    try {
      enough.get();
      environment.await(all, forTheOther);
    } catch (TimeoutException | ExecutionException e) {
      log.warn("Going on with only one of {} fenced", fences.keySet());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, "interrupted while fencing", e);
    }
  }
}
