package io.refloat.gateway;

import static io.refloat.gateway.BigtableTestCase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.api.gax.grpc.GrpcTransportChannel;
import com.google.api.gax.rpc.FixedTransportChannelProvider;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.cloud.bigtable.data.v2.stub.metrics.NoopMetricsProvider;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import io.refloat.gateway.admin.BackupHandlers;
import io.refloat.localcluster.Jvm;
import io.refloat.localcluster.LocalCluster;
import io.refloat.protocol.security.AccessRole;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with TLS that the command line has started, and has given a gateway afterwards. */
class SecureGatewayTest {
  private static final Map<MethodDescriptor<?, ?>, AccessRole> LEAST_ROLE =
      Map.ofEntries(
          Map.entry(BigtableTableAdminGrpc.getGetTableMethod(), AccessRole.MONITOR),
          Map.entry(BigtableTableAdminGrpc.getListTablesMethod(), AccessRole.MONITOR),
          Map.entry(BigtableGrpc.getReadRowsMethod(), AccessRole.READ_ONLY),
          Map.entry(BigtableGrpc.getSampleRowKeysMethod(), AccessRole.READ_ONLY),
          Map.entry(BigtableGrpc.getMutateRowMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableGrpc.getMutateRowsMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableGrpc.getCheckAndMutateRowMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableGrpc.getReadModifyWriteRowMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getGetBackupMethod(), AccessRole.MONITOR),
          Map.entry(BigtableTableAdminGrpc.getListBackupsMethod(), AccessRole.MONITOR),
          Map.entry(BackupHandlers.GET_OPERATION, AccessRole.MONITOR),
          Map.entry(BigtableTableAdminGrpc.getCreateBackupMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getUpdateBackupMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getDeleteBackupMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getRestoreTableMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getCreateTableMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getDeleteTableMethod(), AccessRole.READ_WRITE),
          Map.entry(BigtableTableAdminGrpc.getModifyColumnFamiliesMethod(), AccessRole.READ_WRITE));

  private static final List<ManagedChannel> channels = new ArrayList<>();

  @TempDir static Path folder;
  private static String gateway;

  @BeforeAll
  static void start() throws Exception {
    refloat(
        "cluster up --tls --racks 3 --servers 1 --file-nodes 3 --coordinators 1 --catalog-members 3");
    gateway = refloat("cluster up --gateway").get("gateways").get(0).asText();
  }

  @AfterAll
  static void stop() throws InterruptedException {
    channels.forEach(ManagedChannel::shutdownNow);
    LocalCluster.killStrays(folder);
  }

  private static JsonNode refloat(String words) throws Exception {
    return refloat(folder, words);
  }

  static JsonNode refloat(Path folder, String words) throws Exception {
    return refloat(folder, words, 0);
  }

  static JsonNode refloat(Path folder, String words, int exitCode) throws Exception {
    List<String> command = Jvm.command(folder.resolve("test.options"));
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "io.refloat.cli.Main"));
    command.addAll(List.of((words + " --json").split(" ")));
    command.add("--cluster=" + folder);
    Process process =
        new ProcessBuilder(command).redirectError(folder.resolve("errors").toFile()).start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor())
        .as(Files.readString(folder.resolve("errors")))
        .isEqualTo(exitCode);
    return new ObjectMapper().readTree(output);
  }

  /** As docs/using/bigtable.md shows it. */
  private static ManagedChannel channelOf(AccessRole role) throws IOException {
    File tls = LocalCluster.credentials(folder, role).orElseThrow().toFile();
    return channelWith(
        TlsChannelCredentials.newBuilder()
            .keyManager(new File(tls, "tls.crt"), new File(tls, "tls.key"))
            .trustManager(new File(tls, "ca.crt"))
            .build());
  }

  private static ManagedChannel channelWith(ChannelCredentials credentials) {
    channels.add(
        Grpc.newChannelBuilder(gateway, credentials)
            .overrideAuthority("refloat-node")
            .maxInboundMessageSize(256 << 20)
            .build());
    return channels.getLast();
  }

  private static <Q, R> void callEmpty(ManagedChannel channel, MethodDescriptor<Q, R> method) {
    Q request = method.parseRequest(InputStream.nullInputStream());
    ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request);
  }

  @Test
  void eachRoleMayCallOnlyWhatItMayCallOnTheClusterItself() throws IOException {
    for (AccessRole role : AccessRole.values()) {
      ManagedChannel channel = channelOf(role);
      LEAST_ROLE.forEach(
          (method, least) ->
              assertFails(
                  role.includes(least)
                      ? Status.Code.INVALID_ARGUMENT
                      : Status.Code.PERMISSION_DENIED,
                  "",
                  () -> callEmpty(channel, method)));
    }
  }

  @Test
  void aCallerWithoutACertificateGetsNoAnswer() throws IOException {
    File authority =
        LocalCluster.credentials(folder, AccessRole.ADMIN).orElseThrow().resolve("ca.crt").toFile();
    for (ChannelCredentials none :
        List.of(
            InsecureChannelCredentials.create(),
            TlsChannelCredentials.newBuilder().trustManager(authority).build())) {
      ManagedChannel channel = channelWith(none);
      assertThatThrownBy(() -> callEmpty(channel, BigtableTableAdminGrpc.getListTablesMethod()))
          .isInstanceOf(StatusRuntimeException.class)
          .hasMessageNotContaining("INVALID_ARGUMENT");
    }
  }

  @Test
  void googlesClientWorksAndAnOperationBearsItsCallersName() throws Exception {
    var create = CreateTableRequest.newBuilder().setParent(GatewayCluster.INSTANCE).setTableId("t");
    create.getTableBuilder().putColumnFamilies("f", ColumnFamily.getDefaultInstance());
    BigtableTableAdminGrpc.newBlockingStub(channelOf(AccessRole.ADMIN)).createTable(create.build());
    var settings =
        BigtableDataSettings.newBuilderForEmulator(1)
            .setProjectId("p")
            .setInstanceId("i")
            .setMetricsProvider(NoopMetricsProvider.INSTANCE);
    settings
        .stubSettings()
        .setTransportChannelProvider(
            FixedTransportChannelProvider.create(
                GrpcTransportChannel.create(channelOf(AccessRole.READ_WRITE))));

    try (var client = BigtableDataClient.create(settings.build())) {
      client.mutateRow(RowMutation.create(TableId.of("t"), "r").setCell("f", "q", 0, "v"));
      assertThat(BigtableTestCase.cellsOf(client.readRow(TableId.of("t"), "r")))
          .containsExactly("f:q@0=v");
    }
    assertThat(refloat("op list").findValuesAsText("submitter")).contains("admin");
  }

  @Test
  void statusListsIt() throws Exception {
    assertThat(refloat("status").get("nodes"))
        .filteredOn(node -> node.get("role").asText().equals("gateway"))
        .extracting(node -> node.get("state").asText() + " " + node.get("address").asText())
        .containsExactly("live " + gateway);
  }
}
