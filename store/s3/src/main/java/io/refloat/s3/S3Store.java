package io.refloat.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;

import io.refloat.backup.BackupException;
import io.refloat.backup.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of a bucket whose keys begin with a prefix. */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
  @Override
  public Upload create(String key) {
    return new S3Upload(this, key);
  }

  @Override
  public void putIfAbsent(String key, byte[] contents) throws IOException {
    new S3Upload(this, key).sendIfAbsent(contents);
  }

  @Override
  public InputStream open(String key) throws IOException {
    return call(key, () -> client.getObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public OptionalLong size(String key) throws IOException {
    return head(key).stream().mapToLong(HeadObjectResponse::contentLength).findAny();
  }

  @Override
  public boolean expires(String key) throws IOException {
    return head(key).filter(it -> it.expiration() != null || it.restore() != null).isPresent();
  }

  @Override
  public Map<String, Long> list(String folder) throws IOException {
    return call(
        folder,
        () ->
            client
                .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix + folder))
                .contents()
                .stream()
                .collect(
                    Collectors.toMap(
                        it -> it.key().substring(prefix.length()), S3Object::size, Math::max)));
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> client.deleteObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  private Optional<HeadObjectResponse> head(String key) throws IOException {
    try {
      return Optional.of(
          call(key, () -> client.headObject(it -> it.bucket(bucket).key(prefix + key))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Fails as a file system would, so that callers can tell what is worth another try. */
  <T> T call(String key, Supplier<T> request) throws IOException {
    String address = "s3://" + bucket + "/" + prefix + key;
    try {
      return request.get();
    } catch (SdkException e) {
      throw switch (e) {
        case NoSuchKeyException _ -> new NoSuchFileException(address);
        case NoSuchBucketException _ -> throw new BackupException(address + ": no such bucket", e);
        case S3Exception refusal when refusal.statusCode() == HTTP_FORBIDDEN ->
            new AccessDeniedException(address, null, refusal.awsErrorDetails().errorCode());
        default -> new IOException(address + ": " + e.getMessage(), e);
      };
    }
  }
}
