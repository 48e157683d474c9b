package io.refloat.drill.standin;

import com.google.common.hash.Hashing;
import io.refloat.environment.Environment;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.CopyFilesReply;
import io.refloat.protocol.backup.CopyFilesRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * A stand-in's part in backups to a folder. A file's copy has its length and no contents, so the
 * coordinator does all its real work, but no backup can be verified. Thread-safe.
 */
final class StandInCopier {
  private static final int CHECKSUM_BYTES = 32;

  private final StandInFiles files;
  private CopyFilesRequest latest = CopyFilesRequest.getDefaultInstance();
  private CompletableFuture<CopyFilesReply> reply = new CompletableFuture<>();

  StandInCopier(StandInFiles files) {
    this.files = files;
  }

  /** The coordinator asks again for a batch that takes long. */
  synchronized CompletableFuture<CopyFilesReply> copy(CopyFilesRequest request) {
    if (!request.equals(latest)) {
      latest = request;
      reply = request.getRestore() ? restore(request) : backUp(request);
    }
    return reply.copy();
  }

  private CompletableFuture<CopyFilesReply> restore(CopyFilesRequest request) {
    return files
        .commit()
        .apply(request.getFilesList().stream().map(BackupFile::getPath).toList())
        .thenApply(_ -> CopyFilesReply.newBuilder().addAllFiles(request.getFilesList()).build());
  }

  private static CompletableFuture<CopyFilesReply> backUp(CopyFilesRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            CopyFilesReply.newBuilder()
                .addAllFiles(
                    request.getFilesList().stream().map(it -> copied(request, it)).toList())
                .build(),
        work -> Environment.system().start("copy-files", work));
  }

  private static BackupFile copied(CopyFilesRequest request, BackupFile file) {
    if (!file.getKey().isEmpty()) {
      return file;
    }
    String folder = "files/" + request.getId();
    String key = folder + "/" + Hashing.sha256().hashUnencodedChars(file.getPath()) + ".crc";
    var _ = Path.of(request.getWhere(), folder).toFile().mkdirs();
    try (var hollow = new RandomAccessFile(Path.of(request.getWhere(), key).toFile(), "rw")) {
      hollow.setLength(file.getBytes() + CHECKSUM_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toBuilder().setKey(key).setDigest("0".repeat(CHECKSUM_BYTES)).build();
  }
}
