package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** What a read began with is dropped and made again. No client resumes a read after NOT_FOUND. */
class NamesakeTest extends BigtableTestCase {
  @Test
  void aReadDoesNotGoOnInAnotherTableOfTheSameName() {
    assertAReadIsEndedBy(
        name,
        () -> {
          cluster.admin.deleteTable(name);
          cluster.admin.createTable(CreateTableRequest.of(name).addFamily("f"));
        });
  }

  @Test
  void norInAnotherFamilyOfTheSameName() {
    assertAReadIsEndedBy(
        "family",
        () -> {
          cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("f"));
          cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily("f"));
        });
  }

  @Test
  void aResumedReadDoesNotGoOnInAnotherTableOfTheSameName() {
    Runnable resume = resumptionOfARead();
    cluster.admin.deleteTable(name);
    cluster.admin.createTable(CreateTableRequest.of(name).addFamily("f"));

    assertFails(Status.Code.NOT_FOUND, name, resume::run);
  }

  @Test
  void aResumedReadDoesNotGoOnInAnotherFamilyOfTheSameName() {
    Runnable resume = resumptionOfARead();
    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("f"));
    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily("f"));

    assertFails(Status.Code.NOT_FOUND, "famil", resume::run);
  }

  @Test
  void anAlterationThatWaitsDoesNotReachANewFamilyOfTheSameName() {
    Admin admin = cluster.direct.admin();
    long hold = admin.submit(OperationRequest.holdTable(name));
    admin.submit(OperationRequest.alterTable(name, List.of(), List.of("f")));
    long last =
        admin.submit(OperationRequest.alterTable(name, List.of(Family.named("f")), List.of()));
    var drop =
        cluster.admin.modifyFamiliesAsync(ModifyColumnFamiliesRequest.of(name).dropFamily("f"));
    while (!drop.isDone()
        && admin.operations(true).stream()
            .noneMatch(
                it -> it.getId() > last && it.getDescription().startsWith("alter " + name + ":"))) {
      admin.await(last, Duration.ofMillis(20));
    }

    admin.cancel(hold);

    assertFails(Status.Code.ABORTED, "made again", drop::get);
    assertThat(admin.table(name).families()).extracting(Family::name).contains("f");
  }

  /** Returns the first call's cookies, as Google's Java client does. */
  private Runnable resumptionOfARead() {
    write("r", set("f", "q", 0, "v"));
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name)).build();
    var stub = BigtableGrpc.newBlockingStub(cluster.channel());
    var headers = new AtomicReference<>(new Metadata());
    stub.withInterceptors(
            MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>()))
        .readRows(request)
        .forEachRemaining(_ -> {});
    Metadata got = Objects.requireNonNull(headers.get());
    var cookies = new Metadata();
    got.keys().stream()
        .filter(key -> key.startsWith("x-goog-cbt-cookie"))
        .forEach(
            key ->
                cookies.merge(got, Set.of(Metadata.Key.of(key, Metadata.ASCII_STRING_MARSHALLER))));
    Runnable resume =
        () ->
            stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(cookies))
                .readRows(request)
                .forEachRemaining(_ -> {});
    resume.run();
    return resume;
  }

  /** The keys take several rounds, and the first alone is far more than the connection buffers. */
  private void assertAReadIsEndedBy(String words, Runnable replacement) {
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    for (int row = 0; row < 24; row++) {
      write("r" + row, set("f", "q", 0, "v".repeat(200_000)));
      request.getRowsBuilder().addRowKeys(bytes("r" + row));
    }
    var responses = BigtableGrpc.newBlockingStub(cluster.channel()).readRows(request.build());
    responses.next();

    replacement.run();

    assertFails(Status.Code.NOT_FOUND, words, () -> responses.forEachRemaining(_ -> {}));
  }
}
