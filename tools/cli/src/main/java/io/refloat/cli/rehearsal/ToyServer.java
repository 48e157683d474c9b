package io.refloat.cli.rehearsal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.ManifestPlace;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.probes.SilenceReports;
import io.refloat.protocol.waves.WaveService;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A server with no cells, which says at once that it has done what it is told. For any thread. */
final class ToyServer {
  private static final Duration BETWEEN_BEATS = Duration.ofMillis(100);
  private static final int BEATS_PER_LOAD_REPORT = 10;
  private static final Duration PATIENCE = Timeouts.DEFAULT.giveUp();

  final String rack;
  final Address address;
  private final Environment environment;
  private final ProcessClocks clocks;
  private final ActiveCoordinator coordinator;
  private final long incarnation;
  private final Queue<ShardCommand> opens = new ConcurrentLinkedQueue<>();
  private volatile boolean isSilent;

  /** Returns once it has joined, and has a log with one entry. */
  ToyServer(
      String name,
      String rack,
      List<Address> coordinators,
      Network network,
      SharedStorage storage,
      Environment environment) {
    this.rack = rack;
    this.environment = environment;
    address = new Address(name, 1);
    clocks = new ProcessClocks(environment);
    coordinator = ActiveCoordinator.forServer(coordinators, network, environment);
    network.listen(address, routes(network));
    var join = JoinRequest.newBuilder().setName(name).setRack(rack).setAddress(address.toString());
    incarnation = ask(MembershipGrpc.getJoinMethod(), join.build()).join().getIncarnation();
    var log = new StoragePath(StorageLayout.serverLog(incarnation));
    storage.createLog(log).append(new byte[1]).join();
    beat(1);
  }

  /** Reports so many files for each of its shards, and then a checkpoint. */
  void flush(int files) {
    var report = RecordFilesRequest.newBuilder().setIncarnation(incarnation);
    for (ShardCommand open : opens) {
      var change = report.addChangesBuilder().setShardId(open.getShardId());
      change.setEpoch(open.getEpoch()).setNumber(1).setFlushedThrough(1);
      for (int file = 1; file <= files; file++) {
        String path = StorageLayout.sortedFile(open.getEpoch(), file);
        change.addAddedBuilder().setPath(path).setBytes(1).setRange(open.getOpen().getRange());
      }
    }
    ask(MembershipGrpc.getRecordFilesMethod(), report.build()).join();
    var manifest = RecordManifestRequest.newBuilder().setIncarnation(incarnation);
    manifest.setManifest(ManifestPlace.newBuilder().setFile(1));
    ask(MembershipGrpc.getRecordManifestMethod(), manifest.build()).join();
  }

  /** For good. It sends no more heartbeats, and refuses no call. */
  void fallSilent() {
    isSilent = true;
    coordinator.close();
  }

  private Routes routes(Network network) {
    var drafts = new DraftedOpens(environment, Timeouts.DEFAULT);
    Routes routes =
        new Routes()
            .add(HostingGrpc.getPrepareMethod(), it -> completedFuture(drafts.keep(it)))
            .add(HostingGrpc.getCommandMethod(), it -> completedFuture(obey(drafts.expand(it))))
            .add(HostingGrpc.getAttendMethod(), this::attend)
            .add(HostingGrpc.getWitnessMethod(), _ -> completedFuture(showClocks()));
    new SilenceReports(new SilenceFeed(), environment, Timeouts.DEFAULT).addTo(routes);
    WaveService.addTo(routes, network, environment, Timeouts.DEFAULT);
    return routes;
  }

  private CommandReply obey(CommandRequest request) {
    var reply = CommandReply.newBuilder();
    for (ShardCommand command : request.getCommandsList()) {
      if (command.hasOpen()) {
        opens.add(command);
      }
      reply.addResultsBuilder().setState(CommandResult.State.DONE);
    }
    return reply.build();
  }

  private CompletableFuture<AttendReply> attend(AttendRequest request) {
    var reply = new CompletableFuture<AttendReply>();
    environment.after(
        Duration.ofMillis(request.getWaitMillis()),
        () -> reply.complete(AttendReply.getDefaultInstance()));
    return reply;
  }

  private ClockReport showClocks() {
    return TimeWire.unanchored(address.host(), clocks);
  }

  private void beat(long number) {
    if (isSilent) {
      return;
    }
    var request = HeartbeatRequest.newBuilder().setIncarnation(incarnation);
    // One that shows its clocks any sooner would be given no shards until it kept the time.
    if (!opens.isEmpty()) {
      request.setClock(showClocks());
    }
    if (number % BEATS_PER_LOAD_REPORT == 0) {
      for (ShardCommand open : opens) {
        var load = request.addLoadsBuilder().setShardId(open.getShardId());
        load.setTableId(open.getOpen().getTableId()).setRequestsPerSecond(1);
      }
    }
    ask(MembershipGrpc.getHeartbeatMethod(), request.build());
    environment.after(BETWEEN_BEATS, () -> beat(number + 1));
  }

  private <Q, R> CompletableFuture<R> ask(MethodDescriptor<Q, R> method, Q request) {
    return coordinator.call(method, request, PATIENCE);
  }
}
