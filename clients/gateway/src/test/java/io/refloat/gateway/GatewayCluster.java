package io.refloat.gateway;

import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminSettings;
import com.google.cloud.bigtable.admin.v2.stub.BigtableTableAdminStub;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.stub.metrics.NoopMetricsProvider;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.ThrowawayCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real local cluster with two gateways, and clients that are closed with it. */
final class GatewayCluster implements AutoCloseable {
  static final String INSTANCE = "projects/p/instances/i";

  /** The smallest that a local cluster gives any node. */
  private static final String GATEWAY_HEAP = "-Xmx256m";

  private static @Nullable GatewayCluster shared;

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  final LocalCluster local;
  final RefloatClient direct;
  final BigtableTableAdminClient admin;

  /** One for each gateway. */
  final List<BigtableDataClient> clients;

  GatewayCluster(ClusterShape shape) throws Exception {
    this(
        shape,
        Tuning.DEFAULTS.withJvmOptions(it -> it.role() == Role.GATEWAY, "-Xms64m", GATEWAY_HEAP));
  }

  GatewayCluster(ClusterShape shape, Tuning tuning) throws Exception {
    var throwaway = own(new ThrowawayCluster(Path.of("target", "clusters"), shape.withGateways(2)));
    throwaway.keepLogs();
    local = throwaway.cluster();
    local.tune(tuning);
    local.up(_ -> {});
    direct = own(RefloatClient.connect(local.layout().coordinators(), DrillClients.OPTIONS));
    clients = local.layout().gateways().stream().map(this::connect).toList();
    admin = own(BigtableTableAdminClient.create(adminSettings()));
  }

  private BigtableTableAdminSettings adminSettings() throws IOException {
    return BigtableTableAdminSettings.newBuilderForEmulator(address().host(), address().port())
        .setProjectId("p")
        .setInstanceId("i")
        .build();
  }

  /** The layer beneath {@link #admin}, which shows long-running operations. */
  BigtableTableAdminStub adminStub() throws IOException {
    return own(adminSettings().getStubSettings().createStub());
  }

  /** For the tests that harm no node. It is removed when this JVM exits. */
  static synchronized GatewayCluster shared() {
    try {
      if (shared == null) {
        shared = new GatewayCluster(new ClusterShape(3, 2, 3, 1));
      }
      return shared;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  Node gateway() {
    return local.layout().withRole(Role.GATEWAY).getFirst();
  }

  Address address() {
    return gateway().address();
  }

  BigtableDataClient data() {
    return clients.getFirst();
  }

  /** A new connection, for requests that no client library would make. */
  ManagedChannel channel() {
    return channelTo(address());
  }

  ManagedChannel channelTo(Address gateway) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(gateway.host(), gateway.port())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    own(channel::shutdownNow);
    return channel;
  }

  static String resource(String table) {
    return INSTANCE + "/tables/" + table;
  }

  /** An emulator's settings look for no credentials, and export no metrics of their own. */
  static BigtableDataSettings.Builder settingsFor(Address gateway) {
    return BigtableDataSettings.newBuilderForEmulator(gateway.host(), gateway.port())
        .setProjectId("p")
        .setInstanceId("i")
        .setMetricsProvider(NoopMetricsProvider.INSTANCE);
  }

  private BigtableDataClient connect(Address gateway) {
    try {
      return own(BigtableDataClient.create(settingsFor(gateway).build()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable part : parts) {
      part.close();
    }
  }
}
