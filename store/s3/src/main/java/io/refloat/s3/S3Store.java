package io.refloat.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;

import com.google.common.io.CountingInputStream;
import io.refloat.backup.BackupException;
import io.refloat.backup.ObjectStore;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of a bucket whose keys begin with a prefix. */
record S3Store(S3Client client, String bucket, String prefix, ArchiveRules archiveRules)
    implements ObjectStore {
  private static final int RANGE_IS_EMPTY = 416;

  S3Store(S3Client client, String bucket, String prefix) {
    this(client, bucket, prefix, new ArchiveRules(client, bucket));
  }

  @Override
  public Upload create(String key) {
    return new S3Upload(this, key);
  }

  @Override
  public void putIfAbsent(String key, byte[] contents) throws IOException {
    new S3Upload(this, key).sendIfAbsent(contents);
  }

  /** The SDK's own stream would download the rest of the object as it is closed. */
  @Override
  public InputStream open(String key) throws IOException {
    var body = call(key, () -> client.getObject(it -> it.bucket(bucket).key(prefix + key)));
    var counted = new CountingInputStream(body);
    return new FilterInputStream(counted) {
      @Override
      public void close() throws IOException {
        if (Objects.equals(body.response().contentLength(), counted.getCount())) {
          super.close();
        } else {
          body.abort();
        }
      }
    };
  }

  /**
   * Its ETag. A HEAD would also answer for an object that is archived, or whose key of encryption
   * is disabled, so it asks for one byte.
   */
  @Override
  public Optional<String> digest(String key) throws IOException {
    try {
      GetObjectResponse reply =
          call(
                  key,
                  () ->
                      client.getObjectAsBytes(
                          it -> it.bucket(bucket).key(prefix + key).range("bytes=0-0")))
              .response();
      return digestOf(reply.eTag())
          .filter(_ -> reply.expiration() == null && reply.restore() == null);
    } catch (IOException e) {
      if (e instanceof NoSuchFileException
          || e instanceof AccessDeniedException
          || (e.getCause() instanceof S3Exception it && it.statusCode() == RANGE_IS_EMPTY)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Servers differ in where they put quotes around a tag. */
  static Optional<String> digestOf(@Nullable String tag) {
    return Optional.ofNullable(tag).map(it -> it.replace("\"", ""));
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
  public boolean archives(String key) throws IOException {
    return call(key, () -> archiveRules.cover(prefix + key));
  }

  @Override
  public void scan(String folder, Visitor visitor) throws IOException {
    Iterator<S3Object> objects =
        call(
            folder,
            () ->
                client
                    .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix + folder))
                    .contents()
                    .iterator());
    while (call(folder, objects::hasNext)) {
      S3Object next = call(folder, objects::next);
      visitor.visit(next.key().substring(prefix.length()), next.size());
    }
  }

  /** Amazon promises a prefix 3,500 writes, and counts each key of a deletion as one. */
  @Override
  public int deletionsPerSecond() {
    return 3_000;
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> client.deleteObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public void deleteAll(List<String> keys) throws IOException {
    List<ObjectIdentifier> objects =
        keys.stream().map(it -> ObjectIdentifier.builder().key(prefix + it).build()).toList();
    var request =
        DeleteObjectsRequest.builder().bucket(bucket).delete(it -> it.objects(objects).quiet(true));
    // Singly, a refusal gets its further tries or its reason.
    for (S3Error refused :
        call(keys.getFirst(), () -> client.deleteObjects(request.build())).errors()) {
      delete(refused.key().substring(prefix.length()));
    }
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
