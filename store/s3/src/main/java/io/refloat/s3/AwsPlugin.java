package io.refloat.s3;

import io.refloat.backup.ObjectStore;
import io.refloat.backup.S3Plugin;
import java.io.IOException;
import java.time.Duration;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** Each process finds its endpoint, region and credentials as every user of the SDK does. */
public final class AwsPlugin implements S3Plugin {
  /** The SDK's own limit covers only reads. A request has at most one part, or a manifest. */
  private static final Duration LONGEST_REQUEST = Duration.ofMinutes(4);

  @Override
  public ObjectStore open(String bucket, String prefix) throws IOException {
    // Servers other than Amazon's seldom have a host name for each bucket, or the newer checksums.
    var client =
        S3Client.builder()
            .httpClientBuilder(Apache5HttpClient.builder())
            .overrideConfiguration(it -> it.apiCallAttemptTimeout(LONGEST_REQUEST))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    try {
      return new S3Store(client.build(), bucket, prefix);
    } catch (SdkClientException e) {
      throw new IOException(e.getMessage(), e); // it may have asked the network for its region
    }
  }
}
