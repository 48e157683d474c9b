package io.refloat.backup;

import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Routes;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupsGrpc;
import io.refloat.protocol.backup.CopyFilesReply;
import io.refloat.protocol.backup.CopyFilesRequest;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * A server's part in backups and restores. However many batches it is given, it copies only a few
 * files at a time, each operation at its own rate.
 */
public final class FileCopier {
  /** In bytes a second. Operations that ask for no more share this between them. */
  public static final long USUAL_RATE = 128 << 20;

  /** Copies give way to a busy server's other work, but never stop. */
  private static final int SLOWER_WHEN_BUSY = 8;

  private static final int FILES_OF_A_BATCH = 4;

  /** A file takes up to 12 MiB, on the heap for S3 and beside it for a restore. */
  private static final int FILES_OF_A_SERVER =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / (128 << 20), FILES_OF_A_BATCH, 2 * FILES_OF_A_BATCH);

  /** A batch for which nobody has asked for so long is given up. A takeover is shorter. */
  private static final Duration UNWANTED_AFTER = Limits.CALL_TIMEOUT.multipliedBy(4);

  private final SharedStorage storage;

  private final Environment environment;
  private final BooleanSupplier isServerBusy;
  private final Throttle throttle;
  private final CopyLanes lanes;
  private final Map<CopyFilesRequest, Batch> running = new ConcurrentHashMap<>();

  /** For each recent operation, by what its batches have in common. */
  private final Map<CopyFilesRequest, Throttle> paces =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(256)
          .<CopyFilesRequest, Throttle>build()
          .asMap();

  private record Batch(CompletableFuture<CopyFilesReply> reply, Deadline wanted) {}

  /**
   * @param isServerBusy whether a recovery or clients are waiting for the server just now
   */
  public FileCopier(SharedStorage storage, Environment environment, BooleanSupplier isServerBusy) {
    this.isServerBusy = isServerBusy;
    this.storage = storage;
    this.environment = environment;
    lanes = new CopyLanes(FILES_OF_A_SERVER, environment);
    throttle = new Throttle(environment, Duration.ZERO);
  }

  public void addTo(Routes routes) {
    routes.add(BackupsGrpc.getCopyFilesMethod(), this::startOrJoin);
  }

  /** The coordinator asks again every few seconds, in case its call or the reply was lost. */
  private CompletableFuture<CopyFilesReply> startOrJoin(CopyFilesRequest request) {
    var wanted = Deadline.after(environment, UNWANTED_AFTER);
    var fresh = new Batch(new CompletableFuture<>(), wanted);
    Batch batch = running.merge(request, fresh, (known, _) -> new Batch(known.reply(), wanted));
    if (batch.equals(fresh)) {
      batch
          .reply()
          .completeAsync(
              () -> {
                try {
                  return copy(request);
                } finally {
                  running.remove(request);
                }
              },
              work -> environment.startDedicated("copy-files", work));
    }
    return batch.reply().copy();
  }

  CopyFilesReply copy(CopyFilesRequest request) {
    var id = new BackupId(request.getName(), request.getId());
    var reply = CopyFilesReply.newBuilder();
    try (BackupRepository repository = new BackupLocation(request.getWhere()).open()) {
      repository.requireBegun(id);

      CopyFilesRequest operation = request.toBuilder().clearFiles().build();
      Throttle own =
          paces.computeIfAbsent(operation, _ -> new Throttle(environment, Duration.ZERO));
      IntConsumer pace = bytes -> pace(request, own, bytes);
      reply.addAllFiles(
          copyEach(
              operation,
              request.getFilesList(),
              (file, lane) -> {
                var copy = new FileCopy(storage, repository, id, pace.andThen(_ -> lane.moved()));
                return request.getRestore() ? copy.restore(file) : copy.backUp(file);
              }));
    } catch (IOException | RuntimeException e) {
      Status status = BackupException.mayPass(e) ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
      throw status.withDescription(BackupException.describe(e)).asRuntimeException();
    }
    return reply.build();
  }

  private interface Copy {
    BackupFile of(BackupFile file, CopyLanes.Lane lane) throws IOException;
  }

  private BackupFile copyInLane(CopyFilesRequest operation, BackupFile file, Copy copy)
      throws IOException {
    while (true) {
      CopyLanes.Lane lane = lanes.take(operation);
      try (lane) {
        return copy.of(file, lane);
      } catch (IOException | RuntimeException e) {
        // A store may have wrapped what the lane threw.
        if (!lane.isRecalled()) {
          throw e;
        }
      }
    }
  }

  private List<BackupFile> copyEach(CopyFilesRequest operation, List<BackupFile> files, Copy copy)
      throws IOException {
    return Workers.of(FILES_OF_A_BATCH, environment, "copy-file")
        .map(files, file -> copyInLane(operation, file, copy));
  }

  private void pace(CopyFilesRequest request, Throttle own, int bytes) {
    own.pay(Throttle.nanosFor(bytes, request.getBytesPerSecond()));
    long shared = Math.max(request.getBytesPerSecond(), USUAL_RATE);
    throttle.pay(
        Throttle.nanosFor(bytes, isServerBusy.getAsBoolean() ? shared / SLOWER_WHEN_BUSY : shared));
    Batch batch = running.get(request);

    if (batch != null && batch.wanted().hasPassed()) {
      throw new StorageException(
          StorageException.Reason.UNAVAILABLE, "nobody asks for this batch any more");
    }
  }
}
