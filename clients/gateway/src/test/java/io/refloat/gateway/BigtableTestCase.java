package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Status;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.table.Granularity;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** Gives each test a new table with the families g and f, made in that order, and two shards. */
abstract class BigtableTestCase {
  private static final AtomicInteger TABLES = new AtomicInteger();

  final GatewayCluster cluster = GatewayCluster.shared();
  final BigtableDataClient data = cluster.data();
  final String name = "t" + TABLES.incrementAndGet();
  final TableId table = TableId.of(name);

  BigtableTestCase() {
    this(Granularity.MILLIS);
  }

  /** A table with microseconds is made by Refloat's own client. */
  BigtableTestCase(Granularity granularity) {
    if (granularity == Granularity.MILLIS) {
      cluster.admin.createTable(CreateTableRequest.of(name).addFamily("g").addSplit(bytes("m")));
    } else {
      Family family = Family.named("g").withMaxVersions(Integer.MAX_VALUE);
      cluster
          .direct
          .admin()
          .run(OperationRequest.createTable(name, List.of(family), List.of(bytes("m"))));
    }
    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily("f"));
  }

  static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  void write(String row, Mutation mutation) {
    data.mutateRow(RowMutation.create(table, row, mutation));
  }

  /** Makes calls as the library that has this user agent. */
  void as(String agent, Consumer<BigtableGrpc.BigtableBlockingStub> calls) {
    var channel =
        Grpc.newChannelBuilder(cluster.address().toString(), InsecureChannelCredentials.create())
            .userAgent(agent)
            .build();
    try {
      calls.accept(BigtableGrpc.newBlockingStub(channel));
    } finally {
      channel.shutdownNow();
    }
  }

  static Mutation set(String family, String qualifier, long micros, String value) {
    return Mutation.create().setCell(family, qualifier, micros, value);
  }

  /** Each as {@code family:qualifier@timestamp=value}, and then any labels. */
  static List<String> cellsOf(@Nullable Row row) {
    return row == null
        ? List.of()
        : row.getCells().stream()
            .map(
                cell ->
                    "%s:%s@%d=%s%s"
                        .formatted(
                            cell.getFamily(),
                            cell.getQualifier().toStringUtf8(),
                            cell.getTimestamp(),
                            cell.getValue().toStringUtf8(),
                            cell.getLabels().isEmpty() ? "" : cell.getLabels()))
            .toList();
  }

  List<String> read(String row) {
    return cellsOf(data.readRow(table, row));
  }

  static void assertFails(Status.Code code, String words, ThrowingCallable call) {
    Throwable failure = catchThrowable(call);
    assertThat(failure).as("a failure with " + words).isNotNull();
    Status status = Status.fromThrowable(failure);
    assertThat(status.getCode()).as("%s", failure).isEqualTo(code);
    assertThat(status.getDescription()).contains(words);
  }
}
