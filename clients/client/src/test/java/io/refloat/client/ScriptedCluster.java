package io.refloat.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CheckReceiptsReply;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.TableSchema;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A coordinator that knows one table, "t", and servers that answer as a test tells them to. */
final class ScriptedCluster {
  static final Address COORDINATOR = new Address("coordinator", 1);

  final SimulatedNode coordinator;
  Function<SubmitRequest, CompletableFuture<SubmitReply>> onSubmit = _ -> new CompletableFuture<>();
  Function<GetOperationRequest, CompletableFuture<Operation>> onGetOperation =
      _ -> new CompletableFuture<>();
  Function<CheckReceiptsRequest, CompletableFuture<CheckReceiptsReply>> onCheckReceipts =
      _ -> completedFuture(CheckReceiptsReply.getDefaultInstance());
  final List<WatchMapRequest> watches = new ArrayList<>();
  boolean damagesNextNews;
  private final Simulation simulation;
  private final WatchMapReply.Builder news =
      WatchMapReply.newBuilder().setSchema(TableSchema.newBuilder().setId(1).setName("t"));
  private final MapPage.Builder published = MapPage.newBuilder();
  private CompletableFuture<Long> nextVersion = new CompletableFuture<>();

  ScriptedCluster(Simulation simulation) {
    this.simulation = simulation;
    coordinator = simulation.node(COORDINATOR.host());
    var active = LocateReply.newBuilder().setActive(true).setGeneration(1).build();
    var status =
        ClusterStatus.newBuilder().setClusterVersion(ClusterVersion.NEWEST.number()).build();
    Routes routes =
        new Routes()
            .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(active))
            .add(AdminGrpc.getGetStatusMethod(), _ -> completedFuture(status))
            .add(AdminGrpc.getSubmitMethod(), request -> onSubmit.apply(request))
            .add(AdminGrpc.getGetOperationMethod(), request -> onGetOperation.apply(request))
            .add(AdminGrpc.getCheckReceiptsMethod(), request -> onCheckReceipts.apply(request))
            .add(AdminGrpc.getWatchMapMethod(), this::watch);
    coordinator.network().listen(COORDINATOR, routes);
  }

  RefloatClient connect(ClientOptions options) {
    return connect(options, UnaryOperator.identity());
  }

  RefloatClient connect(ClientOptions options, UnaryOperator<Network> through) {
    SimulatedNode node = simulation.node("client");
    return RefloatClient.connect(
        List.of(COORDINATOR), options, through.apply(node.network()), node);
  }

  /** Maps say from now on that they come from this generation. */
  void nameGeneration(long generation) {
    news.getLogEndsBuilder().setGeneration(generation);
  }

  Table table() {
    return connect(ClientOptions.DEFAULT).table("t");
  }

  Server addServer() {
    return new Server(published.getServersCount() + 1);
  }

  /** Publishes that this is the table's only family. */
  void alter(String family, int id) {
    news.getSchemaBuilder()
        .setLastFamilyId(id)
        .clearFamilies()
        .addFamiliesBuilder()
        .setName(family)
        .setId(id);
    opened();
  }

  /** The next {@link #assign} is for a new table of the same name. */
  void dropAndCreateTable() {
    published.clearShards();
    news.setWhole(true).getSchemaBuilder().setId(news.getSchema().getId() + 1);
  }

  /** Publishes one shard, which replaces whatever it overlaps. */
  void assign(long shard, String start, String end, Server owner) {
    assign(shard, start, end, owner, ShardLocation.State.OPEN);
  }

  void assign(long shard, String start, String end, Server owner, ShardLocation.State state) {
    publish(
        ShardLocation.newBuilder()
            .setShardId(shard)
            .setRange(
                KeyRange.newBuilder()
                    .setStart(ByteString.copyFromUtf8(start))
                    .setEnd(ByteString.copyFromUtf8(end)))
            .setState(state)
            .setEpoch(news.getVersion() + 1)
            .setIncarnation(owner.incarnation));
  }

  /** Publishes that the shard which was assigned last has opened. */
  void opened() {
    publish(published.getShardsList().getLast().toBuilder().setState(ShardLocation.State.OPEN));
  }

  private void publish(ShardLocation.Builder shard) {
    published.addShards(shard);
    nextVersion.complete(news.setVersion(news.getVersion() + 1).getVersion());
    nextVersion = new CompletableFuture<>();
  }

  private CompletableFuture<WatchMapReply> watch(WatchMapRequest request) {
    if (!request.getTable().equals("t")) {
      throw Status.NOT_FOUND.asRuntimeException();
    }
    watches.add(request);
    long known = request.getKnownVersion();
    return known < news.getVersion()
        ? completedFuture(since(known))
        : nextVersion.thenApply(_ -> since(known));
  }

  /** Each version adds one shard to the list. */
  private WatchMapReply since(long version) {
    List<ShardLocation> all = published.getShardsList();
    int known = news.getWhole() ? 0 : (int) Math.max(all.size() - (news.getVersion() - version), 0);
    MapPage later =
        published.clone().clearShards().addAllShards(all.subList(known, all.size())).build();
    ByteString page = damagesNextNews ? ByteString.copyFromUtf8("no page") : MapPages.pack(later);
    damagesNextNews = false;
    return news.clone().addPages(page).build();
  }

  final class Server {
    final long incarnation;
    final SimulatedNode node;
    final List<WriteRequest> requests = new ArrayList<>();
    final List<ReadRequest> reads = new ArrayList<>();
    Function<Change, Outcome> onChange = _ -> Outcome.getDefaultInstance();
    int creditBytes;
    UnaryOperator<Progress.Builder> progress = it -> it;
    int clusterVersion;

    /** Unless this is zero, patient writes are answered on its next multiple. */
    Duration beat = Duration.ZERO;

    /** Answers to writes are held until this is complete. */
    CompletableFuture<Boolean> answers = completedFuture(true);

    Function<ScanRequest, ScanReply> onScan = _ -> ScanReply.getDefaultInstance();

    Function<Get, Got> onGet = _ -> Got.getDefaultInstance();

    private Server(long incarnation) {
      this.incarnation = incarnation;
      var address = new Address("server-" + incarnation, 1);
      node = simulation.node(address.host());
      Routes routes =
          new Routes()
              .add(
                  DataGrpc.getWriteMethod(),
                  request -> onTheBeat(request, write(request)).thenCombine(answers, (it, _) -> it))
              .add(DataGrpc.getReadMethod(), request -> completedFuture(read(request)))
              .add(DataGrpc.getScanMethod(), request -> completedFuture(onScan.apply(request)));
      node.network().listen(address, routes);
      published.addServers(
          ServerLocation.newBuilder().setIncarnation(incarnation).setAddress(address.toString()));
    }

    ScriptedCluster cluster() {
      return ScriptedCluster.this;
    }

    List<Change> changes() {
      return requests.stream().flatMap(request -> request.getChangesList().stream()).toList();
    }

    private CompletableFuture<WriteReply> onTheBeat(WriteRequest request, WriteReply reply) {
      if (beat.isZero() || !request.getPatient()) {
        return completedFuture(reply);
      }
      var later = new CompletableFuture<WriteReply>();
      node.after(
          Duration.ofNanos(Math.floorMod(-node.nanos(), beat.toNanos())),
          () -> later.complete(reply));
      return later;
    }

    private ReadReply read(ReadRequest request) {
      reads.add(request);
      return ReadReply.newBuilder()
          .addAllResults(request.getGetsList().stream().map(onGet).toList())
          .build();
    }

    private WriteReply write(WriteRequest request) {
      requests.add(request);
      return WriteReply.newBuilder()
          .addAllOutcomes(request.getChangesList().stream().map(onChange).toList())
          .setProgress(
              progress
                  .apply(Progress.newBuilder())
                  .setCreditBytes(creditBytes)
                  .setClusterVersion(clusterVersion))
          .build();
    }
  }
}
