package io.refloat.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.refloat.backup.BackupException;
import io.refloat.backup.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Replies that S3's reference allows and SeaweedFS never gives, from a mock on loopback. */
class OddRepliesTest {
  private final HttpServer server;
  private final S3Store store;

  OddRepliesTest() throws IOException {
    System.setProperty("aws.disableEc2Metadata", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .credentialsProvider(() -> AwsBasicCredentials.create("key", "secret"))
            .build();
    store = new S3Store(client, "backups", "");
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void anEmptySuccessDoesNotCountAsStored(int mebibytes) throws IOException {
    answer(
        call -> {
          String query = String.valueOf(call.getRequestURI().getQuery());
          if (query.contains("partNumber")) {
            call.getResponseHeaders().add("ETag", "part");
          }
          reply(call, 200, query.startsWith("uploads") ? "<R><UploadId>1</UploadId></R>" : "");
        });

    try (ObjectStore.Upload upload = store.create("file")) {
      for (int i = 0; i < mebibytes; i++) {
        upload.write(new byte[1 << 20], 0, 1 << 20);
      }
      assertThatThrownBy(upload::commit)
          .hasMessageContaining("did not confirm")
          .matches(it -> BackupException.mayPass((Exception) it));
    }
  }

  @Test
  void aDateOfExpiryIsNoticed() throws IOException {
    answer(
        call -> {
          if (call.getRequestURI().getPath().endsWith("doomed")) {
            call.getResponseHeaders()
                .add("x-amz-expiration", "expiry-date=\"Fri, 1 Jan 2100 00:00:00 GMT\"");
          }
          reply(call, 200, "");
        });

    assertThat(store.expires("doomed")).isTrue();
    assertThat(store.expires("lasting")).isFalse();
  }

  @Test
  void soAreTheRulesThatWillArchiveAnObject() throws IOException {
    String rule =
        "<Rule><Filter>%s</Filter><Status>%s</Status>"
            + "<Transition><Days>30</Days><StorageClass>%s</StorageClass></Transition></Rule>";
    String rules =
        rule.formatted("<Prefix>cold/</Prefix>", "Enabled", "GLACIER")
            + rule.formatted("<And><Prefix>deep/</Prefix></And>", "Enabled", "DEEP_ARCHIVE")
            + rule.formatted("", "Enabled", "GLACIER_IR")
            + rule.formatted("", "Disabled", "GLACIER");
    var asked = new CopyOnWriteArrayList<String>();
    answer(
        call -> {
          asked.add(call.getRequestURI().getQuery());
          reply(call, 200, "<LifecycleConfiguration>" + rules + "</LifecycleConfiguration>");
        });

    assertThat(store.archives("cold/file")).isTrue();
    assertThat(store.archives("deep/file")).isTrue();
    assertThat(store.archives("warm/file")).isFalse();
    assertThat(asked).containsExactly("lifecycle");
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 404, 501})
  void aBucketThatShowsNoRulesIsTakenToArchiveNothing(int status) throws IOException {
    answer(call -> reply(call, status, "<Error><Code>None</Code></Error>"));

    assertThat(store.archives("file")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x-amz-expiration", "x-amz-restore", "archived"})
  void anObjectThatMayNotBeReadLaterHasNoDigest(String trouble) throws IOException {
    answer(
        call -> {
          boolean isDoomed = call.getRequestURI().getPath().endsWith("doomed");
          call.getResponseHeaders().add("ETag", "\"tag\"");
          if (isDoomed && trouble.equals("archived")) {
            reply(call, 403, "<Error><Code>InvalidObjectState</Code></Error>");
            return;
          }
          call.getResponseHeaders().add(isDoomed ? trouble : "x-other", "soon");
          reply(call, 206, "!");
        });

    assertThat(store.digest("doomed")).isEmpty();
    assertThat(store.digest("lasting")).contains("tag");
  }

  @Test
  void aFileThatADeletionOfManyRefusesIsNotTakenForDeleted() {
    answer(
        call -> {
          if (call.getRequestMethod().equals("POST")) {
            reply(
                call,
                200,
                "<DeleteResult><Error><Key>b</Key><Code>AccessDenied</Code></Error></DeleteResult>");
          } else {
            reply(call, 403, "<Error><Code>AccessDenied</Code></Error>");
          }
        });

    assertThatThrownBy(() -> store.deleteAll(List.of("a", "b"))).hasMessageContaining("backups/b");
  }

  @Test
  void aReadThatIsAbandonedDownloadsNoMore() throws IOException {
    long length = 1L << 30;
    var sent = new CompletableFuture<Long>();
    answer(
        call -> {
          long bytes = 0;
          try (call) {
            call.sendResponseHeaders(200, length);
            for (var chunk = new byte[1 << 20]; bytes < length; bytes += chunk.length) {
              call.getResponseBody().write(chunk);
            }
          } finally {
            sent.complete(bytes);
          }
        });

    try (InputStream in = store.open("file")) {
      assertThat(in.readNBytes(100)).hasSize(100);
    }

    assertThat(sent.join()).isLessThan(length);
  }

  @Test
  void aRefusalKeepsItsReason() {
    answer(call -> reply(call, 403, "<Error><Code>InvalidObjectState</Code></Error>"));

    assertThatThrownBy(() -> store.open("file")).hasMessageContaining("InvalidObjectState");
  }

  @Test
  void aServerWithoutConditionalWritesIsSentNoManifestWithoutTheCondition() {
    var stored = new AtomicInteger();
    answer(
        call -> {
          if (!call.getRequestMethod().equals("PUT")) {
            reply(call, 404, "");
          } else if (call.getRequestHeaders().containsKey("If-None-Match")) {
            reply(call, 501, "<Error><Code>NotImplemented</Code></Error>");
          } else {
            call.getResponseHeaders().add("ETag", "tag" + stored.incrementAndGet());
            reply(call, 200, "");
          }
        });

    assertThatThrownBy(() -> store.putIfAbsent("manifest", new byte[1]))
        .hasMessageContaining("If-None-Match")
        .matches(it -> !BackupException.mayPass((Exception) it));
    assertThat(stored).hasValue(0);
  }

  @Test
  void aLargeManifestGoesInOneRequestWithItsCondition() throws IOException {
    var conditions = new CopyOnWriteArrayList<String>();
    answer(
        call -> {
          conditions.add(String.valueOf(call.getRequestHeaders().getFirst("If-None-Match")));
          reply(call, 412, "<Error><Code>PreconditionFailed</Code></Error>");
        });

    store.putIfAbsent("manifest", new byte[2 * S3Upload.PART_BYTES]);

    assertThat(conditions).containsExactly("*");
  }

  private void answer(HttpHandler handler) {
    server.createContext("/", handler);
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
