package io.refloat.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Routes;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupsGrpc;
import io.refloat.protocol.backup.CopyFilesReply;
import io.refloat.protocol.backup.CopyFilesRequest;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server's part in backups and restores: it copies files to and from a repository, at a pace. */
public final class FileCopier {
  /** Covers a sorted file's footer, and the end of what that describes. */
  private static final int FINGERPRINT_BYTES = 16 << 10;

  private static final int FILES_AT_ONCE = 4;

  private final SharedStorage storage;
  private final VersionGate version;
  private final Environment environment;
  private final Throttle throttle;
  private final Map<CopyFilesRequest, CompletableFuture<CopyFilesReply>> running =
      new ConcurrentHashMap<>();

  public FileCopier(SharedStorage storage, VersionGate version, Environment environment) {
    this.version = version;
    this.storage = storage;
    this.environment = environment;
    throttle = new Throttle(environment, Duration.ZERO);
  }

  public void addTo(Routes routes) {
    routes.add(BackupsGrpc.getCopyFilesMethod(), this::startOrJoin);
  }

  /** The coordinator asks again every few seconds, in case its call or the reply was lost. */
  private CompletableFuture<CopyFilesReply> startOrJoin(CopyFilesRequest request) {
    CompletableFuture<CopyFilesReply> batch =
        running.computeIfAbsent(
            request,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> copy(request), work -> environment.startDedicated("copy-files", work)));
    batch.whenComplete((_, _) -> running.remove(request, batch));
    return batch.copy();
  }

  CopyFilesReply copy(CopyFilesRequest request) {
    var id = new BackupId(request.getName(), request.getId());
    var reply = CopyFilesReply.newBuilder();
    try (BackupRepository repository = new BackupLocation(request.getWhere()).open()) {
      repository.requireBegun(id);
      reply.addAllFiles(
          copyEach(
              request.getFilesList(),
              file ->
                  request.getRestore()
                      ? restore(repository.objects(), file, request.getBytesPerSecond())
                      : backUp(repository.objects(), id, file, request.getBytesPerSecond())));
    } catch (IOException | RuntimeException e) {
      Status status = BackupException.mayPass(e) ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
      throw status.withDescription(BackupException.describe(e)).asRuntimeException();
    }
    return reply.build();
  }

  private interface Copy {
    BackupFile of(BackupFile file) throws IOException;
  }

  /**
   * A small file costs mostly round trips and syncs. Returns or throws once every copy has ended.
   */
  private List<BackupFile> copyEach(List<BackupFile> files, Copy copy) throws IOException {
    var copied = new BackupFile[files.size()];
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable Exception>();
    Runnable lane =
        () -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < copied.length; ) {
              copied[i] = copy.of(files.get(i));
            }
          } catch (IOException | RuntimeException e) {
            failure.compareAndSet(null, e);
          }
        };
    var lanes = new CompletableFuture<?>[Math.min(FILES_AT_ONCE, files.size())];
    Arrays.setAll(
        lanes,
        _ ->
            CompletableFuture.runAsync(
                lane, work -> environment.startDedicated("copy-file", work)));
    CompletableFuture.allOf(lanes).join();
    return switch (failure.get()) {
      case null -> List.of(copied);
      case IOException e -> throw e;
      case Exception e -> throw (RuntimeException) e;
    };
  }

  private BackupFile backUp(CheckedObjects objects, BackupId id, BackupFile file, long rate)
      throws IOException {
    FileReader reader = storage.openFile(new StoragePath(file.getPath()));
    BackupFile.Builder copied = file.toBuilder().setBytes(reader.length());
    String fingerprint = fingerprint(file.getPath(), reader);
    if (file.getKey().contains(fingerprint) && objects.exists(file.getKey(), reader.length())) {
      return copied.build();
    }
    String key =
        id.fileKey(fingerprint)
            + (version.allows(ClusterVersion.V7) ? ObjectChecksum.BY_PIECES : "");
    if (!objects.exists(key, reader.length())) {
      objects.write(key, sink -> readAll(reader, paced(sink, rate)));
    }
    return copied.setKey(key).build();
  }

  private BackupFile restore(CheckedObjects objects, BackupFile file, long rate)
      throws IOException {
    var path = new StoragePath(file.getPath());
    if (!storage.list(path.name(), "", 1).contains(path)) {
      try (FileWriter writer = storage.createFile(path)) {
        CheckedObjects.Sink sink =
            (bytes, from, length) -> writer.write(ByteBuffer.wrap(bytes, from, length));
        objects.read(file.getKey(), file.getBytes(), paced(sink, rate));
        writer.commit();
      }
    }
    return file;
  }

  /** A path is not enough: a cluster that was put back from copies of its disks uses it again. */
  private static String fingerprint(String path, FileReader reader) {
    int length = (int) Math.min(reader.length(), FINGERPRINT_BYTES);
    return Hashing.sha256()
        .newHasher()
        .putString(path, UTF_8)
        .putLong(reader.length())
        .putBytes(reader.read(reader.length() - length, length))
        .hash()
        .toString();
  }

  /** The next chunk is on its way while the sink has this one. */
  private static void readAll(FileReader reader, CheckedObjects.Sink sink) throws IOException {
    Supplier<ByteBuffer> next = beginChunk(reader, 0);
    for (long end = 0; end < reader.length(); ) {
      ByteBuffer chunk = next.get();
      end += chunk.remaining();
      if (end < reader.length()) {
        next = beginChunk(reader, end);
      }
      sink.accept(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
    }
  }

  private static Supplier<ByteBuffer> beginChunk(FileReader reader, long from) {
    return reader.beginRead(
        from, (int) Math.min(reader.length() - from, CheckedObjects.CHUNK_BYTES));
  }

  private CheckedObjects.Sink paced(CheckedObjects.Sink sink, long bytesPerSecond) {
    return (bytes, from, length) -> {
      throttle.pay(Throttle.nanosFor(length, bytesPerSecond));
      sink.accept(bytes, from, length);
    };
  }
}
