package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.knownbug.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
  void aResumedReadGoesOnIfItsFilterDoesNotNeedTheDroppedFamily() {
    assertAResumedReadOutlastsAnotherFamilysDrop();
  }

  private void assertAResumedReadOutlastsAnotherFamilysDrop() {
    write("r", set("f", "q", 0, "v"));
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    request.getFilterBuilder().setFamilyNameRegexFilter("f|h");
    Runnable resume =
        repetitionOf(stub -> assertThat(stub.readRows(request.build())).toIterable().isNotEmpty());
    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("g"));

    resume.run();
  }

  @Test
  @KnownBug(id = "CN15", failsWith = "a family was dropped")
  void alsoIfTheFamiliesHaveLongNames() {
    var families = ModifyColumnFamiliesRequest.of(name);
    IntStream.range(0, 40).forEach(i -> families.addFamily("x".repeat(60) + i));
    cluster.admin.modifyFamilies(families);

    assertAResumedReadOutlastsAnotherFamilysDrop();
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

  @Test
  void norDoEntriesOfABatchThatAreTriedAgain() {
    var batch = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    batch.addEntriesBuilder().setRowKey(bytes("r")).addMutations(SimulatedGateways.set("v"));
    Runnable retry = repetitionOf(stub -> stub.mutateRows(batch.build()).forEachRemaining(_ -> {}));
    cluster.admin.deleteTable(name);
    cluster.admin.createTable(CreateTableRequest.of(name).addFamily("f"));

    retry.run();

    assertThat(read("r")).isEmpty();
  }

  /** Node's client resumes in this way. */
  @Test
  @KnownBug(id = "CL20", failsWith = "a failure with")
  void norDoesAReadThatIsResumedWithoutCookies() {
    write("a", set("f", "q", 0, "old"));
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    var stub = BigtableGrpc.newBlockingStub(cluster.channel());
    stub.readRows(request.build()).forEachRemaining(_ -> {});
    cluster.admin.deleteTable(name);
    cluster.admin.createTable(CreateTableRequest.of(name).addFamily("f"));
    write("b", set("f", "q", 0, "new"));

    request.getRowsBuilder().addRowRangesBuilder().setStartKeyOpen(bytes("a"));

    assertFails(Status.Code.NOT_FOUND, name, () -> stub.readRows(request.build()).hasNext());
  }

  @Test
  void thoseWhoLoseARaceToCreateATableAreToldThatItExists() {
    var request = CreateTableRequest.of(name + "-raced").addFamily("f");
    var calls =
        IntStream.range(0, 16).mapToObj(_ -> cluster.admin.createTableAsync(request)).toList();

    assertThat(
            calls.stream()
                .map(call -> catchThrowable(call::get))
                .filter(Objects::nonNull)
                .map(it -> Status.fromThrowable(it).getCode()))
        .hasSize(15)
        .containsOnly(Status.Code.ALREADY_EXISTS);
  }

  private Runnable resumptionOfARead() {
    write("r", set("f", "q", 0, "v"));
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name)).build();
    return repetitionOf(stub -> stub.readRows(request).forEachRemaining(_ -> {}));
  }

  /** Returns the first call's cookies, as Google's Java client does. */
  private Runnable repetitionOf(Consumer<BigtableGrpc.BigtableBlockingStub> call) {
    var stub = BigtableGrpc.newBlockingStub(cluster.channel());
    var headers = new AtomicReference<>(new Metadata());
    call.accept(
        stub.withInterceptors(
            MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>())));
    Metadata got = Objects.requireNonNull(headers.get());
    var cookies = new Metadata();
    got.keys().stream()
        .filter(key -> key.startsWith("x-goog-cbt-cookie"))
        .forEach(
            key ->
                cookies.merge(got, Set.of(Metadata.Key.of(key, Metadata.ASCII_STRING_MARSHALLER))));
    Runnable resume =
        () ->
            call.accept(stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(cookies)));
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
