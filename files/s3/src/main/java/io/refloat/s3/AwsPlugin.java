package io.refloat.s3;

import io.refloat.backup.ObjectStore;
import io.refloat.backup.S3Plugin;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** Each process finds its endpoint, region and credentials as every user of the SDK does. */
public final class AwsPlugin implements S3Plugin {
  @Override
  public ObjectStore open(String bucket, String prefix) {
    // Servers other than Amazon's seldom have a host name for each bucket, or the newer checksums.
    S3Client client =
        S3Client.builder()
            .httpClientBuilder(Apache5HttpClient.builder())
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
    return new S3Store(client, bucket, prefix);
  }
}
