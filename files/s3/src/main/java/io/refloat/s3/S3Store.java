package io.refloat.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;

import io.refloat.backup.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects of a bucket whose keys begin with a prefix. */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
  @Override
  public Upload create(String key) {
    return new S3Upload(this, key);
  }

  @Override
  public InputStream open(String key) throws IOException {
    return call(key, () -> client.getObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public OptionalLong size(String key) throws IOException {
    try {
      return OptionalLong.of(
          call(key, () -> client.headObject(it -> it.bucket(bucket).key(prefix + key)))
              .contentLength());
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return call(
        folder,
        () ->
            client
                .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix + folder))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .toList());
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> client.deleteObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  /** Fails as a file system would, so that callers can tell what is worth another try. */
  <T> T call(String key, Supplier<T> request) throws IOException {
    String address = "s3://" + bucket + "/" + prefix + key;
    try {
      return request.get();
    } catch (SdkException e) {
      throw switch (e) {
        case NoSuchKeyException _ -> new NoSuchFileException(address);
        case NoSuchBucketException _ -> new FileSystemException(address, null, "no such bucket");
        case S3Exception refusal when refusal.statusCode() == HTTP_FORBIDDEN ->
            new AccessDeniedException(address);
        default -> new IOException(address + ": " + e.getMessage(), e);
      };
    }
  }
}
