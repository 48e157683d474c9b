package io.refloat.s3;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.backup.BackupException;
import io.refloat.backup.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.utils.Md5Utils;

/** Sends a small object in one request, and a large one in parts. The server checks each body. */
final class S3Upload implements ObjectStore.Upload {
  /** S3 takes 10,000 parts, so an object may have 80 GB. */
  static final int PART_BYTES = 8 << 20;

  /** Small enough that the collector gives none a region of its own. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final int EXISTS = 412;
  private static final int NOT_IMPLEMENTED = 501;

  private final S3Store store;
  private final S3Client client;
  private final String bucket;
  private final String key;
  private final String fullKey;
  private final List<CompletedPart> parts = new ArrayList<>();

  /** In the pieces in which it came, so that a part is never copied. */
  private ByteString unsent = ByteString.EMPTY;

  /** From the first part until the commit. */
  private @Nullable String uploadId;

  private @Nullable String tag;

  S3Upload(S3Store store, String key) {
    this.store = store;
    this.key = key;
    client = store.client();
    bucket = store.bucket();
    fullKey = store.prefix() + key;
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    if (unsent.size() >= PART_BYTES) {
      sendPart();
    }
    unsent =
        unsent.concat(
            ByteString.readFrom(new ByteArrayInputStream(bytes, from, length), PIECE_BYTES));
  }

  @Override
  public void commit() throws IOException {
    tag = parts.isEmpty() ? sendWhole(null) : joinParts();
    requireTag(tag);
    uploadId = null;
  }

  @Override
  public Optional<String> digest() {
    return S3Store.digestOf(tag);
  }

  /** In one request however large, since a server may heed the condition only in such a one. */
  void sendIfAbsent(byte[] contents) throws IOException {
    unsent = UnsafeByteOperations.unsafeWrap(contents);
    try {
      requireTag(sendWhole("*"));
    } catch (IOException e) {
      int status = e.getCause() instanceof S3Exception refusal ? refusal.statusCode() : 0;
      if (status == NOT_IMPLEMENTED) {
        throw new BackupException(BackupException.NO_CONDITIONAL_WRITES, e);
      }
      if (status != EXISTS) {
        throw e;
      }
    }
  }

  /**
   * S3 sends its 200 before it knows the outcome, and the SDK takes an empty body for a success.
   */
  private void requireTag(@Nullable String given) throws IOException {
    if (given == null) {
      throw new IOException("S3 did not confirm that it has stored " + key);
    }
  }

  @Override
  public void close() throws IOException {
    if (uploadId != null) {
      store.call(
          key,
          () ->
              client.abortMultipartUpload(it -> it.bucket(bucket).key(fullKey).uploadId(uploadId)));
    }
  }

  private @Nullable String sendWhole(@Nullable String ifNoneMatch) throws IOException {
    var request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(fullKey)
            .ifNoneMatch(ifNoneMatch)
            .contentMD5(Md5Utils.md5AsBase64(unsent.newInput()));
    return store.call(key, () -> client.putObject(request.build(), body())).eTag();
  }

  private @Nullable String joinParts() throws IOException {
    if (!unsent.isEmpty()) {
      sendPart();
    }
    var request =
        CompleteMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(fullKey)
            .uploadId(uploadId)
            .multipartUpload(all -> all.parts(parts));
    return store.call(key, () -> client.completeMultipartUpload(request.build())).eTag();
  }

  private void sendPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          store
              .call(key, () -> client.createMultipartUpload(it -> it.bucket(bucket).key(fullKey)))
              .uploadId();
    }
    int number = parts.size() + 1;
    var request =
        UploadPartRequest.builder()
            .bucket(bucket)
            .key(fullKey)
            .uploadId(uploadId)
            .partNumber(number)
            .contentMD5(Md5Utils.md5AsBase64(unsent.newInput()));
    String ofPart = store.call(key, () -> client.uploadPart(request.build(), body())).eTag();
    parts.add(CompletedPart.builder().partNumber(number).eTag(ofPart).build());
    unsent = ByteString.EMPTY;
  }

  private RequestBody body() {
    return RequestBody.fromContentProvider(
        unsent::newInput, unsent.size(), "application/octet-stream");
  }
}
