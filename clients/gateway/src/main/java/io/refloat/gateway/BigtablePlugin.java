package io.refloat.gateway;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.PingAndWarmResponse;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.VersionGate;
import io.refloat.gateway.admin.BackupHandlers;
import io.refloat.gateway.admin.TableAdminHandlers;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.gateway.data.ReadHandlers;
import io.refloat.gateway.data.WriteHandlers;
import io.refloat.gateway.reverse.BigtableTransport;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.gateway.DescribeReply;
import io.refloat.protocol.gateway.GatewayGrpc;
import io.refloat.protocol.gateway.GatewayPlugin;
import io.refloat.protocol.version.VersionsGrpc;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a gateway together. To a method that is not added here, gRPC answers UNIMPLEMENTED. */
public final class BigtablePlugin implements GatewayPlugin {
  private static final Logger log = LoggerFactory.getLogger(BigtablePlugin.class);

  @Override
  public Network.Listener start(Settings settings, GrpcNetwork network, Environment environment) {
    var options = ClientOptions.DEFAULT.withMaxOutstandingBytes(settings.memoryBytes());
    var client = RefloatClient.connect(settings.coordinators(), options, network, environment);
    var names = new ResourceNames(settings.instance());
    var calls = new CallDispatcher(client, settings.memoryBytes(), environment);
    addData(calls, client, names, network.version(), environment);
    var tables = new TableAdminHandlers(client, names);
    addAdmin(calls, tables);
    addBackups(calls, new BackupHandlers(tables, names, environment));

    var ready = new AtomicBoolean();
    var self = DescribeReply.newBuilder().setName(settings.name()).setRack(settings.rack()).build();
    calls.addUnary(
        GatewayGrpc.getDescribeMethod(), (_, _) -> self.toBuilder().setReady(ready.get()).build());
    calls.addUnary(
        VersionsGrpc.getGetVersionMethod(), (_, _) -> NodeVersions.of(network.version()));
    environment.metrics().readiness(ready::get);
    Network.Listener port =
        network.listenForForeignCallers(
            settings.listen(), calls.services(), calls.tracers(), calls.connections());
    Thread contact =
        environment.start(
            "first-contact", () -> reach(client, network.version(), environment, ready));
    return new Running(port, contact, client);
  }

  @Override
  public RowTransport connect(List<Address> gateways, GrpcNetwork network) {
    return new BigtableTransport(gateways, network);
  }

  private record Running(Network.Listener port, Thread contact, RefloatClient client)
      implements Network.Listener {
    @Override
    public Address address() {
      return port.address();
    }

    @Override
    public void close() {
      contact.interrupt();
      port.close();
      client.close();
    }
  }

  private static void addData(
      CallDispatcher calls,
      RefloatClient client,
      ResourceNames names,
      VersionGate version,
      Environment environment) {
    var reads = new ReadHandlers(client, names);
    var writes = new WriteHandlers(client, names, version, environment);
    calls.addStreaming(BigtableGrpc.getReadRowsMethod(), reads::readRows);
    calls.addStreaming(BigtableGrpc.getSampleRowKeysMethod(), reads::sampleRowKeys);
    calls.addUnary(BigtableGrpc.getMutateRowMethod(), writes::mutateRow);
    calls.addStreaming(BigtableGrpc.getMutateRowsMethod(), writes::mutateRows);
    calls.addUnary(BigtableGrpc.getCheckAndMutateRowMethod(), writes::checkAndMutateRow);
    calls.addUnary(BigtableGrpc.getReadModifyWriteRowMethod(), writes::readModifyWriteRow);
    calls.addUnary(
        BigtableGrpc.getPingAndWarmMethod(),
        (request, _) -> {
          names.checkInstance(request.getName(), request.getAppProfileId());
          return PingAndWarmResponse.getDefaultInstance();
        });
  }

  private static void addBackups(CallDispatcher calls, BackupHandlers backups) {
    calls.addUnary(BigtableTableAdminGrpc.getCreateBackupMethod(), backups::create);
    calls.addUnary(BackupHandlers.GET_OPERATION, backups::poll);
    calls.addUnary(BigtableTableAdminGrpc.getGetBackupMethod(), backups::get);
    calls.addUnary(BigtableTableAdminGrpc.getListBackupsMethod(), backups::list);
    calls.addUnary(BigtableTableAdminGrpc.getUpdateBackupMethod(), backups::update);
    calls.addUnary(BigtableTableAdminGrpc.getDeleteBackupMethod(), backups::delete);
    calls.addUnary(BigtableTableAdminGrpc.getRestoreTableMethod(), backups::restore);
  }

  private static void addAdmin(CallDispatcher calls, TableAdminHandlers admin) {
    calls.addUnary(BigtableTableAdminGrpc.getCreateTableMethod(), admin::create);
    calls.addUnary(BigtableTableAdminGrpc.getGetTableMethod(), admin::get);
    calls.addUnary(BigtableTableAdminGrpc.getListTablesMethod(), admin::list);
    calls.addUnary(BigtableTableAdminGrpc.getDeleteTableMethod(), admin::delete);
    calls.addUnary(BigtableTableAdminGrpc.getDropRowRangeMethod(), admin::dropRowRange);
    calls.addUnary(BigtableTableAdminGrpc.getModifyColumnFamiliesMethod(), admin::modifyFamilies);
  }

  /**
   * Once is enough: rows go straight to the servers, and keep flowing without a coordinator. Their
   * replies tell of any later version.
   */
  private static void reach(
      RefloatClient client, VersionGate version, Environment environment, AtomicBoolean reached) {
    try {
      while (!reached.get()) {
        try {
          var _ = version.learn(new ClusterVersion(client.admin().status().getClusterVersion()));
          reached.set(true);
        } catch (RefloatException e) {
          log.warn("Waiting for a coordinator: {}", e.getMessage());
          environment.sleep(Timeouts.DEFAULT.call());
        }
      }
    } catch (InterruptedException _) {
      // The gateway is stopping.
    }
  }
}
