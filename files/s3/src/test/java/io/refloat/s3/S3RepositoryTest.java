package io.refloat.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.RepositoryContract;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

class S3RepositoryTest extends RepositoryContract {
  private static final AtomicInteger PLACES = new AtomicInteger();
  private static S3Server server;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = S3Server.start(folder);
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.endpointUrlS3", server.endpoint());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", S3Server.ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
    try (S3Client client = S3Client.create()) {
      assertThat(client.serviceClientConfiguration().endpointOverride().map(String::valueOf))
          .contains(server.endpoint());
      await(() -> client.createBucket(it -> it.bucket("backups")));
      await(
          () ->
              client.putObject(it -> it.bucket("backups").key("up"), RequestBody.fromString("!")));
    }
  }

  private static void await(Runnable call) throws IOException, InterruptedException {
    while (true) {
      try {
        call.run();
        return;
      } catch (SdkException e) {
        assertThat(server.process().isAlive())
            .as("%s%n%s", e, Files.readString(server.log()))
            .isTrue();
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  protected String newPlace() {
    return "s3://backups/of team/" + PLACES.incrementAndGet();
  }

  @Test
  void aMissingBucketIsNotTakenForAnEmptyOne() throws IOException {
    try (var repository = new BackupLocation("s3://misspelt").open()) {
      assertThatThrownBy(repository::list)
          .hasMessageContaining("no such bucket")
          .matches(it -> !BackupException.mayPass((Exception) it));
    }
  }

  @Test
  void aWrongKeyIsNotTakenForAMissingObject() {
    var wrong = AwsBasicCredentials.create(S3Server.ACCESS_KEY, "wrong");
    S3Client client = S3Client.builder().credentialsProvider(() -> wrong).build();
    try (var store = new S3Store(client, "backups", "")) {
      assertThatThrownBy(() -> store.size("up")).isInstanceOf(AccessDeniedException.class);
    }
  }
}
