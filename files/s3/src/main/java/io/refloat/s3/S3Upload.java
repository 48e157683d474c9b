package io.refloat.s3;

import io.refloat.backup.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.utils.Md5Utils;

/** Sends a small object in one request, and a large one in parts. The server checks each body. */
final class S3Upload implements ObjectStore.Upload {
  /** S3 takes 10,000 parts, so an object may have 80 GB. */
  static final int PART_BYTES = 8 << 20;

  private final S3Store store;
  private final S3Client client;
  private final String bucket;
  private final String key;
  private final String fullKey;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final List<CompletedPart> parts = new ArrayList<>();

  /** From the first part until the commit. */
  private @Nullable String uploadId;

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
      parts.add(store.call(key, this::sendPart));
    }
    unsent.write(bytes, from, length);
  }

  @Override
  public void commit() throws IOException {
    if (parts.isEmpty()) {
      byte[] body = unsent.toByteArray();
      var request =
          PutObjectRequest.builder()
              .bucket(bucket)
              .key(fullKey)
              .contentMD5(Md5Utils.md5AsBase64(body));
      store.call(key, () -> client.putObject(request.build(), RequestBody.fromBytes(body)));
      return;
    }
    parts.add(store.call(key, this::sendPart));
    store.call(
        key,
        () ->
            client.completeMultipartUpload(
                it ->
                    it.bucket(bucket)
                        .key(fullKey)
                        .uploadId(uploadId)
                        .multipartUpload(all -> all.parts(parts))));
    uploadId = null;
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

  private CompletedPart sendPart() {
    if (uploadId == null) {
      uploadId = client.createMultipartUpload(it -> it.bucket(bucket).key(fullKey)).uploadId();
    }
    byte[] body = unsent.toByteArray();
    unsent.reset();
    int number = parts.size() + 1;
    var request =
        UploadPartRequest.builder()
            .bucket(bucket)
            .key(fullKey)
            .uploadId(uploadId)
            .partNumber(number)
            .contentMD5(Md5Utils.md5AsBase64(body));
    String tag = client.uploadPart(request.build(), RequestBody.fromBytes(body)).eTag();
    return CompletedPart.builder().partNumber(number).eTag(tag).build();
  }
}
