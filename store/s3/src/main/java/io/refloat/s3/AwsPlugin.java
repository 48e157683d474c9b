package io.refloat.s3;

import io.refloat.backup.ObjectStore;
import io.refloat.backup.S3Plugin;
import java.io.IOException;
import java.time.Duration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;

/** Each process finds its endpoint, region and credentials as every user of the SDK does. */
public final class AwsPlugin implements S3Plugin {
  /** The SDK's own limit covers only reads. A request has at most one part, or a manifest. */
  private static final Duration LONGEST_REQUEST = Duration.ofMinutes(4);

  /**
   * S3 says "slow down" while it scales a prefix up. The pauses between these come to some 15 s.
   */
  private static final int ATTEMPTS = 6;

  @Override
  public ObjectStore open(String bucket, String prefix) throws IOException {
    // Servers other than Amazon's seldom have a host name for each bucket, or the newer checksums.
    var client =
        S3Client.builder()
            .httpClientBuilder(Apache5HttpClient.builder())
            .addPlugin(LegacyMd5Plugin.create())
            .overrideConfiguration(
                it ->
                    it.apiCallAttemptTimeout(LONGEST_REQUEST)
                        .apiCallTimeout(LONGEST_REQUEST.multipliedBy(3))
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(ATTEMPTS)
                                .build()))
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
