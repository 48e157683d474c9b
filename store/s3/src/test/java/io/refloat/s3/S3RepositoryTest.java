package io.refloat.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.RepositoryContract;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.services.s3.S3Client;

class S3RepositoryTest extends RepositoryContract {
  private static final AtomicInteger PLACES = new AtomicInteger();
  private static S3Server server;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = S3Server.start(folder);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  protected String newPlace() {
    return "s3://backups/of team/" + PLACES.incrementAndGet();
  }

  @Override
  protected boolean keepsDigests() {
    return true;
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
